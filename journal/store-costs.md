# What the store costs: disk, stalls, catching up, and CPU

*Before* is `37ff1fc`. Small machines are virtual, with 8 cores and one disk. Their speed varied by a third from run to
run, so they are good for bytes and for verdicts, and poor for CPU. The large machine has 32 cores and ran nothing else.

## Disk

`peak.toml` at scale 0.05 holds 8.5 GB with its replicas, and filled a disk of 32 GB. In a shortened run, at the worst moment:

| GB on 15 nodes | before | after the first change | why it was large |
| --- | --- | --- | --- |
| tables | 9.5 to 11.9 | 8.4 to 9.9 | A merge rewrote all of a replica's tables at once, beside the old ones. |
| logs | 9.6 | 5.1, falling to 2.6 | Two intervals of up to 512 MB and 16 spare segments, whatever the data. |
| kept alive by a snapshot | up to 4.4 | up to 1.4 | All that a merge replaces stays until the next snapshot. |
| **all** | **23.6** | **14.9** | |

- **The interval between snapshots follows the data**: a twelfth of it, from 32 MiB up to `store.snapshot_log_mib`.
  Each replica draws its own moment. Spare segments follow the last interval.
- **The tables are cut into eight parts that share no file.** RocksDB merges the part with the oldest unmerged file, so
  the parts come to take turns, and a merge needs room for an eighth of the data.
- **Unmerged runs may grow to half of the tables**, and to 16 for each part on average.

The last came from a mistake. With a fixed 8 runs and the smaller folds, merging took 8% of each node's CPU, and the
disk took 130 MB/s where it had taken 70. Merging costs about 6 ms a megabyte here, over half of it in the kernel. So we
gave some disk back: the whole of `peak.toml` at 0.05 now takes 16 GB, and at 0.2 it takes 57 GiB where it took 66, for
about 35 of data. The price of more runs is in reads: a key that is absent asks the filter of each.

**No fewer bytes are written.** Six alternating runs of each, on two regions: 5.2 to 6.2 GB in the steady phase before, and 5.6 to
6.5 after. They are spread evenly now. Each byte is written to the log, then by a fold unless it was overwritten first, and
then by merges. Each fsync also rewrites a partial page, and on a file system with no journal it writes the inode too.

[Later work](bytes-at-home.md) measured this at real size, and changed the levels, the runs and the pace.

## Stalls

A small program synced 15 logs every 4 ms on a small machine, beside other work:

| beside | p99 / p99.9 of a sync, ms |
| --- | --- |
| nothing | 0.4 / 0.5 |
| 200 MB/s of writes, handed to the disk a megabyte at a time | 0.7 / 1.5 |
| deleting 200 MB/s in files of 4, 32 and 256 MB | 0.8 / 1.3, 2.7 / 4.5, 0.8 / 25.6 |

So steady writing does no harm, and freeing much at once does. A merge now frees an eighth of what it did, in files half the size.

On the large machine, with `peak.toml` at 0.2 on `2cdc665`, a probe synced a file every 10 ms. In the 36 seconds in which most regions
were latest, it never waited over 12 ms, and in the worst of them 1 to 3. That run still missed 16 windows of 1,149, the worst at 98.2%,
where it had been 69 and 84.5%; other changes came in between. **What is left of that tail is not the disk.** The waits of 8 to 12 ms came with
bursts of reads, from taking the checksums of a fold's files. Those are now spread out, which we did not measure.

**A wrong guess.** On small machines, `peak.toml` at 0.05 was sometimes late for a minute or more after its load, and we blamed the merges. The disk was
answering in 0.1 ms. No core was idle, and where we looked the largest user was the JIT compiler, of 15 JVMs on 8 cores.

## Catching up

`CatchUpBenchmark` stops a follower under a steady load, and times it from its restart until it is within 0.2 s of the leader.
Three replicas share a small machine. Three runs each, one on each of three machines:

| log | data | away | before, s | after, s |
| --- | --- | --- | --- | --- |
| 20 MB/s | 2 GB | 20 s | 2.1, 3.2, 3.2 | 1.0, 1.0, 1.1 |
| 140 MB/s | 50 MB | 10 s | 6.5, 10.4, 9.2 | 9.3, 7.5, 9.5 |
| 140 MB/s | 2 GB | 20 s | no result in three runs | 34.7, 15.0, 17.8 |

A run gives no result if it fails, or has not caught up in 90 s. The middle row gained nothing but a log of half the size.

- A leader used to keep up to 4 GB of log for a follower that answered, and none for one that was silent. Now it keeps log for either, for
  as long as that is under half of the data. Past that the snapshot is the shorter way, which also bounds how far behind a slow
  follower can be when the quorum comes to need it.
- A snapshot was fetched a megabyte at a time with 8 ms between two, and as much between files. Chunks are 4 MiB, and the pause follows the bytes.
- With only those two, the last row took 86 s, 89 s, or for ever. The follower fetched a snapshot, gained on the leader for five seconds,
  was cut off, and fetched the next. Now one that has been sent a snapshot is waited for until it falls twice as far behind.

**Not explained:** the follower that took only 50 MB/s [on separate machines](scale.md). Here one takes the 140 and more, so we
suspect its link. We did not run that again.

## CPU

A round is one batch of commits: three fsyncs, and about 30 wake-ups in all when we began. At the peak, the store was half of all CPU, and over
half of its loops' and logs' time was in the kernel.

| change | saves in each round, or otherwise |
| --- | --- |
| A barrier is confirmed by the replies to the round's append. | Two replies and two wake-ups of the leader, in a round that has both. |
| The leader sends once as many hosts have asked as lately did. | Its timer's wake-up. |
| Questions leave with the next commit, or 7 ms after the last message. | Wake-ups of the store's loop and of readers, for up to one beat more on a cold call. |
| A `Census` of small families of keys decides whether a delete needs a tombstone. | Asking RocksDB, which was a third of applying. |
| The log is written in pieces of 64 KiB. | Walking the kernel's large pages: 19% of the log's thread, now 6%. |
| JRaft's heartbeats are 200 ms apart; the loop fills in with one-way messages. | Three quarters of them. |
| Protobuf writes into, and reads from, the transport's buffers. | A copy of each entry at each end. |

These were measured only together, and with the changes to the disk. The old store and the new took turns on the large machine, with all else from
`31fc3ad`. The workload was `peak.toml` at 0.08, cut to two regions and 70 steady seconds with no fault, so that each region has the load of one at 0.2.

| | before | after |
| --- | --- | --- |
| calls a server CPU-second | 14,585, 14,599, 13,754 | **16,033, 17,606, 18,135** |
| verdicts | missed rule 7 three times | passed three times |
| player updates on time, % | 99.46, 99.49, 99.56 | 99.94, 99.95, 99.97 |
| p50 of calls, ms | 6.8, 7.0, 7.0 | 6.4, 6.2, 6.0 |
| p99.9, which is of calls to the other region, ms | 134, 134, 136 | 144, 143, 142 |
| disk at most, GiB | 29.0, 26.4, 26.0 | 21.0, 22.1, 21.8 |
| memory at most, GiB | 25.2, 25.1, 24.8 | 25.3, 25.6, 25.3 |

The third pair lost some time to its host. The slowest calls got slower, probably by the wait of questions. Six pairs on small machines, with a kill,
showed no difference beyond their noise: 7,271 to 11,722 before and 8,545 to 12,137 after, with one miss before and two after.
The whole of `peak.toml` at 0.2, on `2cdc665`, made 14,187, which is **short of the 15,000**. At 0.05 on a small machine it missed rules 7 and 8 in both runs.

What remains for each round is 6 or 7 wake-ups of the leader's loop, 3 of each follower's, 5 of each log's thread (one of them the bench's
delay, and three the disk's), and 1 of the leader's applying thread. The longer beat of the hosts saves more than any of the above.

### Not taken

- **A Raft of our own, on the store's loop.** We wrote one to see what JRaft's hand-offs cost: no applying thread for small batches, no
  heartbeats under load, no Protobuf. It was run twice, on busy small machines. Its loop, log and applying threads took 0.82 and 0.86 times the CPU of
  the hosts' loops in the same run. JRaft with most of the changes above took 0.82 on the first machine, and had saturated the second. The cost is in
  fsyncs and sockets, which no Raft avoids. It is not worth giving up a library that many have tested, and the code was not kept.
- **Direct I/O for the log.** 76 µs of CPU a sync, against 95 through the page cache and 82 with small pages.
- **Keeping the third replica a few rounds behind.** It would save a third of the fsyncs, and leave no slack when one of the other two is slow.
- **Cold reads from the local follower.** A read must reflect the shard's last commit, which a follower applies 20 ms later. Finding out
  that the key was not in those commits would cost every write something. A read of a shard that is being written still goes to the leader.
