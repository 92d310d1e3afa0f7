# One round a beat

## The problem

[The long beat](commit-path.md) needs 125 rounds of replication a second, and a loaded region made 150 to 260. A round costs about 1.7 ms of CPU in the store's threads, whatever it carries.
We logged each request's arrival at the leader, and each host's beat. The suspect had been a host that commits at once after a lull. It was not seen. These were:

1. **One stall put a host on the short beat for seconds.** Six overdue commits were enough, and a stall of 50 ms makes six. One such host doubles the rounds of all three.
2. **A split round split the next.** Hosts arrive up to 2 ms apart, and the leader waited 1.3. After rounds of two and one it expected two, and went without the third again.
3. **A barrier was counted as a host,** so the next two rounds waited for a fourth that never came.

## What was built

- `CommitPacer` estimates the share of calls that are late on the long beat *and would not be on the short one*. A stall counts for nothing. It leaves the long beat above 0.5%.
- A commit says that it is unhurried. For those `ProposalBatcher` waits 2.5 ms, counts a straggler into its beat, and counts no barrier.

## What each gave

The load is `peak-steps.toml` at 0.02, cut to one step: one region and 12,000 calls a second. The variants ran side by side on six each of 32 otherwise idle cores, and shared a disk.
Each cell has three runs. In the second, a process on each core took a tenth of it, in bursts of 5 to 35 ms. Cores are those of all three nodes over 15 s, less the JIT.

| each adds to the last | rounds a second | cores | of those, store loops and logs | updates on time, % |
| --- | --- | --- | --- | --- |
| `37e1edcc` | 152; 152; 144 | 1.013; 0.839; 0.915 | 0.272; 0.227; 0.238 | 99.94; 99.82; 99.97 |
| the new estimate, [marks in turns](marks-in-turns.md), no early scrub | 147; 154; 149 | 0.949; 0.823; 0.860 | 0.265; 0.228; 0.239 | 99.95; 99.86; 99.96 |
| **gathering** | 132; 133; 132 | 0.927; 0.775; 0.830 | 0.248; 0.204; 0.215 | 99.97; 99.90; 99.98 |
| [a spare follower](spare-follower.md), since taken out | 136; 133; 132 | 0.897; 0.763; 0.794 | 0.216; 0.180; 0.184 | 99.82; 99.70; 99.90 |

Rounds are the leader's writes to its log, of which a large round makes two. Gathering saves CPU and also makes fewer calls late, since a straggler used to wait out a gap and another's sync.

**The new estimate gained nothing on those quiet cores.** On a busy machine one run with it made 171 rounds and one without 257, but others there ranged as widely.

**The scrub's 0.03 cores are no lasting gain.** A replica that opens blank no longer reads its files a minute later. So a short run on a fresh cluster sees no scrub, and a long life sees one an hour, as before.

## A busy loop

`players.toml` at 4 missed windows on quiet cores, with commits that were prompt. A call also waits while its loop runs and answers the rest of the beat. The estimate now takes the loop's busy share of a beat from a call's time.

| side by side, one run | calls a CPU-second | p50; p99, ms | updates on time |
| --- | --- | --- | --- |
| `37e1edcc` | 109,035 | 10.9; 19.6 | 99.27% |
| all of the table above, and this | 96,879 | 8.1; 17.4 | 99.81% |

So it costs a ninth of that workload's calls a CPU-second.

## What failed

Two clusters of five regions at 0.1, side by side on the 32 cores, starved each other. Both had under 90% of updates on time, and the new one was 2 to 4 points worse, with up to a third more rounds.

## Written, and not measured

Neither is in use.

- **A middle beat.** On a busy machine commits took 4.5 ms, and hosts that left the long beat made 260 rounds a second, for a third more CPU. By their commits' times, 6 ms would keep most of those calls on time too. But hosts on 6 and 8 share few rounds.
- **A beat's cold reads in three messages,** for the three reader threads. After a kill the readers took 8% of a profile, most of it inside RocksDB.
