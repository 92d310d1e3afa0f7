# What a beat costs

## The problem

One region of the peak at 60,000 calls a second, beside two that have 1% each, cost 86 to 88 µs a call on a quiet machine. The goal is 50.
The two nearly idle regions took 37 µs of it. So most of the CPU goes to beats, and not to calls.

We counted each loop's messages, writes and turns by their causes, and profiled all nine nodes. The machine was shared, and its speed changed by a fifth.
**So a change's gain below is that of its own frames in two profiles, or a count.** All µs are for each of the busy region's calls.

- **A turn costs about 140 µs, whatever it does.** Of that 55 are sleeping, waking and sending. The rest is Java that takes a few µs when it is warm.
  With each node of an idle region pinned to one core, the store's loop took 30% less. Huge pages for all anonymous memory changed nothing.
- **The busy region was on the short beat, with a fence check beside each commit:** 700 commits and 650 checks a second. Its commits take 4 ms, so reads did not ride on them.
- **The idle regions made 190 to 230 rounds a second,** where the long beat needs 125. One host or another had always left it, since the share of calls that came during a commit was taken from two or three calls.

**The cost had not gone from 74 to 84 µs,** as runs on two machines had suggested. In turn on one, `2a2abd25` took 83.5 and 81.4, and the later commit 85.8 and 87.8.
Those 4 µs lie in the logs, the store's loops, the shipper and the hosts of every region. That fits the notices of [early messages](early-messages.md), each round of which is an entry in a standby's log. It was not shown by taking them out.

## What was kept

| change | what it gained by itself |
| --- | --- |
| While calls keep coming, reads ride on commits for up to a long beat, whichever beat commits are on | The busy region's checks fell from 720 a second to 21, and its writes to sockets from 7,550 to 4,715, of which a few hundred are the rows below. |
| The long beat ends only at a quarter of the share that began it. Reads and commits after a lull wait for it | An idle region's checks fell from 120 a second to 50, and its rounds, by the log's wake-ups, from about 200 to 160. |
| A beat of 6 ms, where only that of 8 would make calls late | The busy region's commits fell from 650 a second to 505, its wake-ups from 13,400 to 11,100, and its store's loops and logs from 11.8 to 10.4 µs. In both runs 99.1 to 99.9% of calls were on time in most spans of 5 s; the worst with it had 98.2%. |
| A plain connection is read and written past Netty's pipeline (`PlainSocket`) | Java's part of reading 3.0 to 0.7 µs, and of writing 1.85 to 0.8. A fifth of that is fewer messages, and 0.4 is a fault: a channel kept its handshake's allocator, so none had read into `SpareBuffer`. |
| A delete asks RocksDB's filters at its fold, and the index of small families of keys is gone | 2.3 to 1.1 µs, and none of it on the thread that commits wait for. A key that comes and goes now takes 150 bytes of the overlay until then. |
| A replica's tick parses no members, and uses no streams | 1.3 to 0.6 µs |
| The watch of blocking work sleeps while there is none. A node adds up its files only when the free room changes | 0.6 µs |
| A loop measures its turns, and has no timer to see how late it is | An idle loop wakes 100 times a second less. A loop that waits for a core before its turn no longer shows as a lagging one. |
| A quiet shard asks its own region's witnesses in its turn, and not at each note from abroad | Those notes were 21 of an idle region's 33 rounds of marks a second. Gossip fell from 0.7 to 0.5 µs, without its writes. |
| A question for the standby's progress, and a task's releases, leave with the next message | Not measured alone. They had been about 75 and 190 writes a second in the busy region. |
| Snapshots of little data are 12 s apart, and not 4 | At home, folds, merges and snapshots fell from 4.9 to 3.3 µs, and bytes written to files from 5.5 to 4.65 for each committed. The log of such a replica is three times as long, and a standby's follower applies more after a copy. |
| The pages of one scan share the listing of an overlay that is being folded | Not measured. In a profile at full size, listing it anew for each page was 23% of reading a standby's fill, during which the group applies nothing. |

**Together,** in runs on the shared machine and without the JIT, a call went from 100 µs (twice) to 83 and 80, and the three regions' wake-ups from 34,300 a second to 27,900. Those runs were not in turn, and the machine's load differed. **The goal is missed.** [On a quiet machine](status-73e3d2378.md#timed-in-turn) it takes 68 µs with the JIT, where it took about 86.

**What it costs.** On the short beat a read takes as long as an update, about 3 ms more than it did. That is still less than on the long beat. The middle beat adds 1 ms to the average call.
Neither applies where the store is slow or distant, or callers wait for their answers.

## What was not built

| idea | why not |
| --- | --- |
| `O_DIRECT` or `O_DSYNC` for the log | A C program's append of 6 kB took 135 µs of CPU through the cache, 125 with `O_DIRECT` and 120 with both. Each waits three times, since ext4 with no journal writes the inode. Into a file that was not filled first, it took 220. |
| Fold through direct buffers | A row took 0.7 to 1.4 µs either way. |
| Lower thresholds for the JIT | After 100 s only 4% of samples are in code that is not optimized. |
| A follower's log thread answers the leader itself | About 1.6 µs by estimate. But every answer bears the guard's stamp, which only the loop may make. |
| A third replica that lags | [It makes calls late.](spare-follower.md) |
| A beat of 10 ms in idle regions | About 3 µs by estimate, for 1 ms more on each call. |

**A wrong figure.** A process's `write_bytes` counts a whole folio of the page cache for each sync: 71 kB for that append of 6. So it overstates what a log writes to its disk, by ten times in an idle region.

## What is left

The busy region's host loops take 24 µs. The workload's code has 7 of them, the kernel 3, and no method of Tern's over 0.5. A `match_end` is no cheaper.

The next large step is fewer hosts in a beat. At 120,000 calls a second on machines of eight cores, a call took 135 µs with four loops a node and 110 with one.
Likewise an idle region could keep all its shards on its leader's node, and would then make a third of the commits and wait for no straggler. Both need shards to move as the load does, without going cold.
