# Counting what a drop would lose

## The problem

A studio moves `gold` into `coins` in an update, and drops `gold` a release later. Each actor that had no update in between still holds its gold in the old field, and was then confirmed to have 0
([U4](bugs/U4-old-disk-and-old-jar.md), [D204](bugs/D204-check-said-that-a-drop-keeps-all.md), [WD10](bugs/WD10-a-skipped-migration-drops-a-value.md)). `@Dropped` meant both "this is empty" and "I do not want this", and nothing checked the first.

## Options

| option | verdict |
| --- | --- |
| Only `tern check` and `tern upgrade` count | In production nodes are restarted by hand or by Kubernetes, and the check is optional. The default would still lose. |
| The compiler refuses a plain drop, and demands `migrated` or `discarded` | Every old drop must be edited. Whoever believes that all values have moved writes `discarded`, and loses them. |
| An actor that holds a dropped value refuses calls | It closes every race. But the build is recorded by then, and there is no way back across a drop. A forgotten motto would stop all players. |
| A command records a count in the topology, and nodes wait for that | One more step for each drop, and the count may be days old. |
| **The first node of the build counts, before it is recorded** | Chosen. It needs no step and no new format. A refused build has changed nothing. |

The node has no shards yet, so `DropCounter` scans through the hosts of the last build, as an export does. `DroppedValues` reads the bytes by the recorded schema, and runs no actor's code.
A state that lacks the field counts with the value that the field was added with. The count begins only once every host runs the last build, and begins again if another build is recorded.

`discarded` skips the count. It is in the source and not a flag, so that it holds for every cluster that gets the build, and is reviewed with it. Drops that are already recorded are not counted again.

## What it costs

- A region's only node cannot count, since nobody serves its shards meanwhile. It is refused after 20 s; at first it waited, and `tern up` then failed after three minutes with no reason. `host.counted_drops` passes it the count of `tern check`. `tern upgrade` sets that itself.
- Each loop of that first node scans by itself, so the type is read up to four times over.

## What the count cannot see

The last build serves on, and can store a value after the count ([E8006](bugs/E8006-a-rollout-dropped-confirmed-values.md)). No scan sees the calls that old clients have yet to make.

| option | verdict |
| --- | --- |
| Count again after the rollout, and warn | By then the actors have answered without their values, and a record that was made anew has lost its own. |
| Announce the drop, have old hosts refuse updates that leave a value there, and then count | No actor would get stuck. But it needs a round through every host, and a way to withdraw it when the count fails or its node dies. It does nothing for `host.counted_drops`. Not built. |
| **An actor that holds such a value refuses calls** | Chosen. It was rejected above as the only guard. Behind the count it stops only the few actors that raced, and it needs no protocol. |

- A load already keeps the bytes of the fields that it passes over. Only if one of those has a dropped id and a value does `UnmovedValues` walk the state.
- Under c06151e8 a plain `@Dropped` gave values up, and those actors must serve on. So the history lists the drops that were not counted (`UncountedDrops`). The list is of exceptions, so a host with an old topology refuses too much and not too little.
  A drop that was once `discarded` or migrated joins it, and so does one since a backup that is restored with `--accept-data-loss`.
- A refusal needs a way out. Such a field may be migrated though it is dropped, to a new field, and a constant or variant may be declared again.
- Stored bytes do not tell a sealed type from a record that has one other. Both count as a value, in the count as at a load.
- A parameter that loses a field is refused at the deploy unless that is `discarded`, just as one that gains a field is. To refuse the calls that hold a value would turn waiting letters into dead ones.

## Results that old clients read

A renamed component of a result was read as 0 by a Java client, and as `undefined` by a TypeScript one. All three clients now fail on a field that is lacking. That includes an `Optional` one,
since a renamed one would be as wrong. The Java codec already noted what an input lacked, for arguments, so a whole result costs one more null check.

A result that is no record bears no type, so a `long` that became a `double` was read as another number.

| option | verdict |
| --- | --- |
| Put the type beside each result | Every answer pays, and the results that c06151e8 stored could not be told from the new ones with certainty. |
| Refuse every build that changes a result's type | Most such changes harm nobody, and a query's is an everyday edit. |
| **The caller says what it expects** | Chosen. A call or a watch bears the mark of its result's type: a byte for a number, and nothing for `void` or for a call that follows one of the same method in a run. A host whose build differs refuses it unrun. A task's log holds the mark too. |

That does not cover an update's result that one build stored and another repeats, or a verdict of another build's sequencer. At first only a change to another number of the same width was refused, but a string of seven bytes is a `long` too.
So the schema has the mark of each update's and task's result, and keeps that of a removed task. A build that changes one is refused (`ResultMarks`), unless the old bytes are sure to be too few: `void` may become anything, and a primitive a wider one.
A narrowing would fail to be read too, but two builds could then lead from `long` to `double`. `c06151e8` recorded no result, so the first build after it is not checked.

`tern check` compares the methods of the running build, which each node shows in its status, with those of the new one (`ClientContract`). The schema lacks them,
since no stored byte depends on them. A node does not refuse such a build: only the studio knows whether those clients still exist.
