# A spare follower

It was built, measured and taken out. [The code](spare-follower.diff) is not in use.

## The problem

Each round has three replicas sync, and waits for two. The third's wake-ups, messages and sync are about a twelfth of a loaded region's CPU.

## The design

The leader holds the appends of unhurried rounds back from the slower follower, and sends five as one. If a round is not answered in 4.5 ms they leave at once, and whoever answers first is the quicker from then on.
It sits below JRaft, which sees a slow link, and each part is given the answer to the whole. A commit is confirmed by two synced copies, as it was. Its third copy comes up to 40 ms later.

| option | why not |
| --- | --- |
| Hold the appends, but send them as they are | The follower's log wakes at the first, and would sync twice. |
| Let the leader's own log lag instead | That saves a sync, and no message. |
| No timer: call on the spare at the next beat | Each slow sync would then make its calls late. |

## The trade

[The runs](one-round-a-beat.md#what-each-gave) had the peak's disk, which adds 1 ms to the median sync and 5 ms to one in a hundred. By the followers' syncs, about a quarter of rounds were late.

| three runs, side by side | cores | p99, ms | updates that were late, % |
| --- | --- | --- | --- |
| without | 0.927; 0.775; 0.830 | 15.4; 16.9; 15.3 | 0.03; 0.10; 0.02 |
| with | 0.897; 0.763; 0.794 | 17.5; 18.0; 17.3 | 0.18; 0.30; 0.10 |

We had expected 0.05 cores for 0.05% more late calls. It gave half that, for three times as many. A window fails at 1%, and windows after a fault were near that already.

So we had it pause for 2 s whenever over 15% of rounds were late, where those runs allowed 40%. On the peak's disk it would then be mostly off.

## Why it was taken out

Two scripted cases put two of three disks back to old copies, and ask that a backup of the third lack nothing that was confirmed. With the spare follower each failed in one of its ten timings.
No majority survives there, and a third replica may always be a little behind. But that window had grown from a sync to 40 ms, which is durability given up, for a gain that the main workload would not see.
