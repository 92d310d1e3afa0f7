# The beat between machines

## The problem

Where replicas are distant, a host committed every 3 ms, whatever the load. [That beat](full-size.md#the-beat-across-machines) was chosen for punctuality, with a group for three nodes.
With a group for each node, rounds of replication took about 45% of a busy node's CPU, and [the long beat](commit-path.md) that saves them on one machine was off.

## The design

While calls keep coming, a host with distant replicas takes the beat halfway between its two intervals, which is 6 ms. Otherwise it takes 3 ms, and a lone caller waits for neither.
Every other short beat falls on a long one, so loops that disagree still share rounds. A beat of 4.5 ms would not, and is left out.

- **Callers who wait for their answers** are told as before, by whether calls arrive during a commit. Between machines a commit may be confirmed just after the next has left, so the outputs of all later commits count, and not only those of the open one.
- **`BeatLateness` has a second rule.** It estimates the share of calls that 6 ms makes late and 3 ms would not, with the caller as far away as the replicas. That may be 2%, and four times the share that is late on either beat.
  So the short beat is taken only where it keeps nearly all calls on time and the long one does not. Where both miss, as at full size, the cheaper one gives more on-time calls for each core.
- An operator who has set the long interval to the short one, for a tight deadline, keeps the short beat. The bench no longer sets an interval across machines, unless a deadline is under 20 ms.

## What it gains

Four nodes with two loops and 9,500 calls a second each, on eight cores. Each send is delayed by 1.3 ms. The beats took turns of 5 s within one run, six times each.

| beat | µs a call | on time, % | wake-ups | socket writes | syncs | a commit, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3 ms | 91.9 | 99.6 | 1.11 | 0.55 | 0.104 | 5.8 |
| chosen by the hosts | 65.2 | 99.8 | 0.68 | 0.32 | 0.056 | 5.3 |
| always 6 ms | 70.8 | 99.6 | 0.69 | 0.32 | 0.057 | 5.4 |

The hosts chose 6 ms throughout, so the last two rows differ by the machine's noise. Commits are quicker on the longer beat, since a follower's append no longer waits for its last sync.
The estimate cannot see that. It said that 0.3 to 0.9% of calls were made late, where none were. With a limit of 1% it would have left the long beat 3% of the time, which is why the limit is 2%.
