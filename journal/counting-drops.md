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
- The last build serves on during the rollout, and could store a new value after the count. That value is carried along unread.

## Results that old clients read

A renamed component of a result was read as 0 by a Java client, and as `undefined` by a TypeScript one. All three clients now fail on a field that is lacking. That includes an `Optional` one,
since a renamed one would be as wrong. The Java codec already noted what an input lacked, for arguments, so a whole result costs one more null check.

`tern check` compares the methods of the running build, which each node shows in its status, with those of the new one (`ClientContract`). To record them in the schema would change every
fingerprint, for something that no stored byte depends on. A node does not refuse such a build: only the studio knows whether those clients still exist.
