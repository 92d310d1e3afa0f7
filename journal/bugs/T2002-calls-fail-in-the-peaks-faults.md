# T2002. Calls failed, and waited for up to 7 s, in the peak's faults

**Partly fixed.** In [the run that showed it](../cost-of-format-7.md), up to 9 calls still fail in each fault, and some wait for 6 to 7 s. Those were not traced.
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
