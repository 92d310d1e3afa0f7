# A standby logs, and one replica folds

## The problem

A [guest store](standby-shipping.md) was a second whole store. Three replicas logged, applied, folded, merged and snapshotted every row, though nobody reads a standby's rows before a promotion.
In a profile of one region at 60,000 calls a second, that row work was half of what a standby cost. The aim was at most 10% more CPU and 60% more bytes written than with no standby.

## The design

The answer to a span needs only the standby's header. So a `StandbyPreview` gives it as soon as the span is committed, and the entry waits in the Raft log as the replica's `Backlog`.

| who | when | does |
| --- | --- | --- |
| the leader | every 32 MiB | applies its backlog, and takes snapshots as any replica does |
| a follower | at its *window* | copies those files of the leader's snapshot that it lacks, goes on from them, and applies the few entries since |
| a follower | at one and a half windows | applies its backlog itself |
| any | at two windows | takes no more until it has applied them |
| any | for any other entry, such as a seal or a fill; before a snapshot; in an erasure | applies its backlog first |

The window is four times the data, between 256 MiB and 2 GiB, and at most an eighth of the free disk.

**Nothing new is stored.** A follower is a replica whose last snapshot is old, and whose log is long. So the disks of earlier releases open as they are, a stopped disk is read as before,
and each disk alone still yields every row. No step waits for a copy. A leader keeps nothing for one: once it has replaced its snapshot it answers with the new manifest, and the follower keeps the files that are in both.

**An erasure** has every replica apply its backlog, and then purge as before. A copy that began earlier could bring the old rows back, so each of its questions discards what has been copied.
It ends only after two rounds in which all are clean, so a copy that begins later is of a clean leader.

**What is given up.** The three replicas' tables are no longer made independently. A row that the leader's memory spoiled before its checksum was taken reaches all three.

## The options

| design | why not |
| --- | --- |
| Guests only log, and never fold | The disk has no bound, and nor has a promotion. It is the floor, measured at 7% more CPU than no standby. |
| All three fold late, in windows so large that most rows are overwritten | It needs a fold that is larger than memory. And its gain is that of small data: with more actors than a window has rows, it does all of today's work. Not built. |
| Followers take the leader's snapshot by Raft's own install | JRaft refuses a snapshot from before what a follower has applied. To hide the commits from it would keep the log in its memory, and blind the guard. |
| The leader logs its finished files | Each would be written twice on each disk. |
| Fill the standby afresh from home, in place of folding | It sends all the data between regions once a window. |
| The log and the tables on two disks, and a witness | Only this could reach 60% of the bytes. But a promoted region would begin with one copy if either were lost, and JRaft has no witness. |
| **The leader folds, and followers copy** | |

## What it gains

**It misses both aims.** A standby costs about 20% more CPU than none, and writes two thirds as much again to the disks, or more.

The workload is one region of the peak at 60,000 calls a second, with two others at 1% each, on three nodes each, untrained and with `store.memory_mib = 768`. Each figure is one run on a shared machine, without the JIT.
Runs differ by a fifth, so the first table compares within a run: the region that holds the busy one's standby, less the idle region that does not. Bytes are for each byte that hosts committed.

| the holder's part | measured | µs a call | of that: rows | store loops | logs | written to files | to the disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three replicas fold | 90 to 145 s | 9.1 | 7.2 | 0.9 | 0.8 | 5.3 | 5.5 |
| one folds, window of 1.25 GiB | 100 to 250 s | 6.3 | 4.0 | 1.2 | 0.8 | 4.8 | 4.9 |
| one folds, window of 2 GiB, on saturated cores | 100 to 250 s | 5.4 | 3.2 | 0.9 | 0.8 | 4.3 | 4.6 |

Side by side on saturated cores, with the window of 1.25 GiB, where the spare was in use too:

| all regions | µs a call | written to files | to the disk | sent between regions |
| --- | --- | --- | --- | --- |
| no standbys | 64.2 | 6.0 | 12.6 | 0.2 |
| one replica folds | 77.0 | 12.7 | 20.7 | 1.3 |

Three pairs of runs in turn on a quiet machine gave 77.6, 81.9 and 80.5 µs for `c06151e8`, and 74.5, 80.0 and 73.7 with late folding and the other changes of that day. From 95 to 140 s they wrote 183 and 200 MB/s to files.

## Wrong guesses, and what is left

- **That a copy would write much less than folding does.** The tables grew to 900 MB, and the leader's merges replace nearly all of them within a window. So a follower copies 0.4 to 0.7 bytes for each that is shipped, where it had written about one.
  Its row work fell from 2.4 µs a call to under 1. With more data a copy takes all that the leader wrote and has not yet merged away.
- **The three logs alone are 43% of what the region writes to files at home,** and the leader's tables about 15% more. So an aim of 60% leaves nothing for the followers' tables.
- **A growing log was written twice,** since new segments are filled with zeros first. That is why the short runs above wrote more than before. A follower's long log is no longer prepared, which was not measured alone.
- **Guests that do nothing cost as much as the folding.** In the pair, a region with no load and no busy guest took 1.7 µs a call more, or 0.1 cores. In an idle cluster each guest replica's loop wakes 58 times a second, for ticks and heartbeats.
  A longer election timeout until the promotion should halve that. It was not built, since it lengthens what the gate waits when a holder's leader fails.
- **Chunks of 448 KiB,** to stay out of the collector's large regions, were a mistake: those are 4 MiB.
- **Three faults were found by attacking it.** An entry that the log dropped before it was seen there kept every later one in memory. A crash in the middle of a load left tables that no erasure found. A copy that was given up stayed on the disk after a promotion.

## How it was tested

`./tern sim --kind guests` runs the real replicas in virtual time. Its tables are one file, so only `CopiedFilesTest` and real nodes show that files are shared.
On nine real nodes, a standby of two groups that `c06151e8` had stored was upgraded, and copied snapshots under writes. It then lost a folding replica's disk, and was promoted in 13 s. On saturated cores a replica applied 763 MiB of the peak's log in 3.8 and 4.7 s, so the longest backlog would add about 25 s to a promotion.
Promotions with 0.8 and 1.7 GB in the followers' logs took 23 and 18 s; in the first the folding node had just been killed and restarted. An erasure under writes left no file with the secret.
