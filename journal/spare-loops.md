# One working loop a node, and spares

**This was built, measured and taken out again.** It saved 2 to 12% of a call's CPU, but [failovers were worse](#why-it-was-taken-out). [The code](unlanded-spare-loops.diff) is kept as a patch.

## The problem

A loop that has a shard pays for each beat: a commit, a fence check, a word to a witness, and several wake-ups with cold caches. Shards were spread evenly over all loops,
so a node with two paid that twice. [At full size](where-time-goes.md#the-fifth-run) the host loops took 65 µs of a call's 156, and were each about a third busy.

## Options

| option | verdict |
| --- | --- |
| `host.loops = 1` | As cheap. But a hot actor then empties a whole node, whose shards cost other nodes a further group each, and a node can never use more than one core for actors. |
| One number of working loops for the whole region | Not built. The balancer would need no change, but one starved machine of 63 would widen them all. |
| Level nodes, and then the loops within each | Not built. A node with more loops would get no more work than one with few. |
| **Level the working loops, and let each node choose how many it has** | Built. |

## The design

- **Which loops work is read from the shards' homes** (`WorkingLoops`), which a coordinator already stores. So nothing new is sent or stored, and a region of an older release is gathered by the ordinary rule.
- **A node spills and gathers by itself** (`LoopPacking`), and no shard leaves it, so each loop stays with its node's group. The rules use 60% and 50%.
  They were reasoned from [how punctual a busy loop is](moving-on-demand.md), and not tuned. Gathering is needed because loading, a failover or code that is not yet compiled can fill a loop for a while.
- **Levelling does not fill a node that has spilled** from one that still has a spare. Otherwise the first node to spill would draw shards of other groups.
- **Spares are the first heirs,** and there are as many heirs as before. So from 13 nodes of two loops on, a working loop keeps its one group through a failover. What a spare inherits is weighed with its node's working loop, so that it does not look like a light host.
- **A hot shard stays, and the others leave,** as before, but for the spare. Moving the hot shard would make fewer actors cold. It was not tried, since all its calls would wait, and a sequencer may have a long backlog.
- **Memory follows the shards** (`MemoryShare`). With two loops the working one has 94% of the node's budgets, and with four 91%. One pool that the loops draw on as they need was rejected: a surge at one loop would starve the others.

## Idle actors go along

At first a shard that moved between loops went cold, like any other. But loading and waking the bench's actors saturates a loop, so every node spilled, and was gathered as the measured load began.
Half of its actors were then cold. At full size a player calls once in 35 s, so for minutes a quarter of all calls would have read the store, by estimate. Any surge would do the same to a user.

| option | verdict |
| --- | --- |
| Do not spill while most calls are loads | Waking is a surge of warm calls, and a load that is always cold needs its loops. |
| Do not gather a loop that holds many actors | A node would stay spread for good after its first surge. |
| Send the actors as messages, after the move | One could arrive after its actor had been loaded, changed and evicted. |
| **Leave them in the process's memory, for the next owner to take as it opens** (`IdleActorRelay`) | Built. Nothing is sent or stored. |

A carried actor stands for one read of the store, and takes the same path from there on. It is what that read would give, because:

- Only actors with no activation and no unconfirmed save are packed. Those may be evicted and read again at any time. An image on which no delta may build, such as a hint, is not used.
- The taker's epoch must be the very next, so nobody wrote in between.
- Both fences must bear the same cold start, so the store has lost nothing. PostgreSQL cannot say that, and gets no parcel.
- The first load of an actor removes it, and every save follows a load.

What is on its way is in no budget. It is kept to a sixth of the giver's room for idle actors, and for 2 s. The simulator's faults now also make a loop seem full, and about one seed in ten carries actors.

## What went wrong on the way

- A spare had no shard, so it pinged nobody abroad. It would have inherited in a cut without knowing of it, and taken its first echo for the end of an outage. It now pings one host in each region.
  Pinging its node's counterpart took the working loops of large regions past the 65 messages a second that `GrowthTest` allows, so it pings that node's spare.
- At first only spares inherited. With three nodes that halved the heirs, and in one pair of runs of `failover.toml` the longest wait in a pause was 1,802 ms against 1,425.
- With spares among the heirs the median heir was empty, and a node that had just returned inherited a third of the orphans. An heir is now known to have room for a working loop's load.

## What it gains

The benchmark of four nodes with two loops each, against the commit before. Both have the beat of 6 ms. They ran side by side on a quiet machine, once, before idle actors were carried.

| for each call | even | one working loop |
| --- | --- | --- |
| commits | 0.035 | 0.022 |
| host loops, µs | 34.5 | 29.7 |
| store's loop and logs, µs | 21.7 | 24.3 |
| syncs | 0.055 | 0.064 |
| all, µs | 65.3 | 64.0 |

**In that pair the hosts saved 14%, but the whole only 2%.** Two more pairs gave 67.1 against 76.1 µs, and 63.0 against 68.6 with carrying. So the gain is 2 to 12%, where the plan was 12. In the first a commit took 6.9 ms and not 6.2, and the groups synced more often.
With the later change that sends a commit early to another node's leader, syncs were 0.057 and the whole 63.3 µs. On the beat of 3 ms, in turn on a busy machine, `--loops 1` took 81 µs against 89, and commits fell from 0.068 to 0.043.

## Why it was taken out

| run | with spares | without | what changed after it |
| --- | --- | --- | --- |
| `players.toml` at 400,000 calls a second, two pairs, µs | 13.1; 10.0 | 12.3; 9.5 | Idle actors are carried. That cold loads were the cause is a guess. |
| `failover.toml`, three pairs: the longest wait in the kill, ms | 938; 1,204; 1,614 | 836; 791; 827 | Working loops inherit too, so there are as many heirs as before. |
| the same: windows missed, of 105 | 15; 39; 18 | 2; 17; 7 | That, and gathering takes 32 rounds and not 8. Some of the worst windows came before any fault, when nodes are gathered. |

The last two of those pairs had carrying. A costly turn of a hot actor that has no loop of its own now also delays twice as many calls.

With all of those changes, `players.toml` was no worse, but `failover.toml` still was, in two rounds beside `73e3d2378`. It missed 34 and 9 windows against 2 and 4, and the longest waits in the pause, the kill and the power loss were longer by 0.04 to 0.7 s.
The longer beat without spares had missed fewer windows than that release. Why they stayed worse is not traced. Without spares the windows are as in the release, but [the longest waits were still longer](timings.md), so those may have another cause.

[At full size](where-time-goes.md#the-sixth-run) the nodes of the busiest region had spilled by the peak, and both their loops were about 40% busy. So the saving is least where most calls are.

## Where a host loop's time goes now

From async-profiler on that benchmark, with one working loop and the beat of 6 ms. The loops took 36.5 µs a call under the profiler, on a busy machine.

| µs a call | what |
| --- | --- |
| 7.0 | the workload's own spinning |
| 5.7 | single-instance calls |
| 5.4 | copies and sequencers |
| 3.8 | the kernel |
| 3.1 | what each commit does for each of its shards: marks, witnesses and recent writes |
| 2.0 | tasks |
| 9.5 | frames, prefetching, gates, answers, timers and the rest |

**No method of Tern's takes over 0.4 µs itself, so we changed none.** These leads came to nothing:

- **Reading the clock** seemed to take 3.6 µs. Nearly all of it is the workload's spinning, which reads the clock in a loop, and whose stacks the profiler cannot walk from there. With the spin's other frames it comes to the 6 µs that the workload asks for, and little more.
- **The new checks on each call** are too small to find. All of `HostDispatcher.open`, with deadlines and admission, takes 0.25 µs, and no frame of the turn gate shows. The workload has no reminders.
- **`PendingWork.round`** takes 0.04 µs, and 0.4 with two regions and standbys. **`ByteBudget.take`** takes 0.06.
- **Interface calls** take 1.2 µs in their stubs, spread over many sites.
- **Allocation** is 10 kB a call. Copies of the state as it is read, decoded and encoded are 2.8 kB of it, and copies of the commit about 1.6.

With standbys and two fifths of the calls for each node, the same frames took about half as much again for each call. That fits [cold caches](call-path.md), which only fuller beats help. Nothing here had real numbers of actors.

## What it costs

- A surge that one loop cannot carry is late or refused for about 2 s until the spill begins, and for 2 s more until it ends.
- A limit that is a fixed size for each loop, such as the 32 MiB of calls in hand, now applies to a node's whole load until it spills.
- A hot actor's loop has a quarter of a two-loop node's memory, where it had half.
