# T2002. Calls failed, and waited for up to 7 s, in the peak's faults

**Partly fixed.** In [the run that showed it](../cost-of-format-7.md), up to 9 calls still fail in each fault, and some wait for 6 s. [Most are moves and tasks abroad](#the-rest-traced), which fail between the faults too.
A region that writes faster than its links can ship still holds up its own verdicts, letters, moves and tasks abroad, for up to 30 s.

**Found by** [Timing the fixes](../cost-of-format-7.md) against `77c1a9ed`.

**Showed** After one node's power loss, 62 to 76 calls failed and the longest wait was 5.6 to 6.9 s, in three runs of three. The release had none, and 1.2 s. No score from Virginia or Singapore was confirmed in time, in the windows that the report names. No rule of safety was broken.

**Cause** The standbys were far behind. A run's scale shrinks its links too, but the bench loads its actors as fast as it can, and began to measure while that was still being shipped.
The other suspect, the longer wait for a dead host's neighbours, had no part in it. These are single runs, on seven cores and without the optimizing compiler:

| links, Mbit/s | actors | standbys | calls failed in the power loss | longest wait in it, s | confirmation p99, s |
| --- | --- | --- | --- | --- | --- |
| 5 | 92,000 | on | 35 | 4.6 | 22.9 |
| 5 | 29,000 | off | 0 | 1.1 | 0.5 |
| 500 | 29,000 | on | 0 | 1.0 | 0.9 |
| 25 | 460,000 | on, with the fix, and caught up first | 0 | 1.6 | 1.0 |

Each made 1,200 calls a second. The last has the links and actors of the run that first showed the bug, and a fifth of its calls.

Tern made two things worse than they had to be:

- A copy took the wait at a standby gate for an overloaded sequencer, and refused tentative updates. Those were 99 of the first run's 123 failures.
- After a failover, a shard passed no client's call abroad until its fence had been shipped. That is why the failures came with a fault.

**Fix** The wait at either gate excuses a backlog's age, as a slow store does. While the gate is late, a new epoch passes a client's call on with neither its mark nor its hint of where the actor is, so the call rests on nothing that a promotion could take back.
To have the bench wait for the standbys after loading would make its check easier, so that was taken out again.

**Left** Once writes outrun the links, one of three must give: local commits wait, effects abroad wait, or the region can no longer be promoted. [The promises](../../docs/promises.md#a-destroyed-region) choose the second for 30 s, and then the third.
Shipping less than the whole log would make that rarer, and was not tried.

**Cost** While a gate holds for over a second, an overloaded actor's backlog may grow older by up to 16 s before it is slowed. A call without a hint can be refused once more if its actor has just moved.

**Test** `SlowShippingTest`, whose four cases failed before.

**Test of what is left** `SlowShippingTest#norDoesAVerdictFromAbroad` is marked as expected to fail.

## The rest, traced

In the steady seconds of that run, 2 to 5% of the tasks that end a match fail, and about 1% of the logins. Those can reach or move a player abroad, so they rest on a commit that lies behind the whole backlog.
In virtual time, with holders 4 to 8 s behind, three more waits showed that safety does not need. The third was first seen in the run, as verdicts that took 47 s.

| showed | cause | fix |
| --- | --- | --- |
| Local calls failed for a sixth of the actors that another region had asked for. | The gate counts as stalled only 1.4 s after each advance. In between, the owner gave actors up, and the gate dropped their handovers. | It also keeps them while an output has waited for over 3 s. |
| After a failover, moves into the region failed or took 6 s. Calls from abroad for actors that had left it failed too. | A pull and a redirect bore the new epoch, and so waited for its fence to be shipped. | While the gate is late they leave with no mark, as a client's call does. |
| Effects abroad waited for longer than the promised 30 s. | Only the host of shard 0 counted them, and each new one began afresh. | Any host whose own gate has been far behind for 30 s may have the holders excused. |

These took turns on 32 AMD EPYC cores, with [the same command](../cost-of-format-7.md). The second row has two sets of three runs. No run broke a rule of safety.

| fixes | calls failed in the whole run | longest wait in a fault, s | latest verdict, s |
| --- | --- | --- | --- |
| none of the three | 51, 35, 47 | 5.9, 6.6, 7.2 | 47, 30, 45 |
| the first two | 56, 36, 47; 46, 57, 49 | 4.7, 5.6, 6.0; 3.6, 2.6, 3.9 | 46, 28, 44; 44, 46, 47 |
| all | 27, 57, 63 | 6.0, 5.7, 6.1 | 17, 21, 30 |

So verdicts come sooner, and no fewer calls fail. In the last two runs, 22 and 19 were refused because their region could not be reached, where the other runs had at most one.
The likeliest cause is the burst on a full link as the gate opens, which used to come after the run's end. A smaller run without these fixes had seven such refusals, and also gave up two standbys. That was not traced further.

**Cost** While a region's gate holds for over 3 s, every call that asks to move an actor out of it is refused. Before, a few of those moves ended late. A region that restarts a node gives up slow holders as soon as one that does not.

**Tests** `LongLagTest`, and the three cases of `SlowShippingTest` about moves. Each failed before, the first for the host of shard 0.

**At full size** [A kill of the leader of the lobby's group](../where-time-goes.md#the-sixth-run) left its successor's shipping up to 3.9 s behind for 40 s, and 4,090 calls failed. Send buffers of only 4 MB are the likely cause.
