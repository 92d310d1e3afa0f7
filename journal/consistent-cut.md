# A backup as one cut

## The problem

A backup read each shard at its own moment. To keep letters and trades whole, it had every shard hold its letters and refuse its trades until the last was read. At a million players that was 20 s without a sign-up or a purchase.
Tasks could not be held, so they were torn: with no fault at all, a restore of 200 purses made 87 gold, and listed no stuck task.

Every protocol already bears a power cut of the whole cluster. So a backup needs only to be a state in which the disks could have been left: one that has no effect without its cause.

## Options

Only the last was built. The others were weighed by reasoning.

| option | verdict |
| --- | --- |
| Hold tasks too | Their callers have 2 s. Everything that spans actors would stop for each backup. |
| Read every group at one time of the clock | It rests on clocks, or needs a version of every row. |
| Markers on every channel, as Chandy and Lamport have them | It needs channels that keep order and lose nothing. Tern's do neither, and every protocol repeats its messages anyway, so channels need not be saved. |
| Stop all stores, pin, and go on | Right, and simple. Every write in the world would wait for two long round trips. PostgreSQL does get this. |
| The standbys' vectors | They span one region, and exist only where there is a standby. |
| **A number on every frame**, as Lai and Yang colour messages | A node that has seen anything from beyond the cut has the number, and whatever it then writes lands beyond the cut. Nothing waits. |

## Decisions

**The number goes on the entry, and is no entry of its own.** The first plan had a leader log `Cut(n)` ahead of the next commit. But a leader may refuse one proposal and take the next, so it would have had to track that entry.
Now it puts the number on each entry until it has applied one, which needs no state. Standbys are sent the entries without it.

**The number is stored with the rows, in the directory too.** A node that restarts has forgotten it, and could serve rows from beyond the cut as if they were before it. So a replica raises its node's number before its tables can be read.
The directory pins nothing, but news of a move passes through it. A guest store shares the number of its process.

**A view does not wait for a fold.** The tables had room for one frozen overlay, so a view would have stopped the group until the running fold had ended, and folds are paced to take seconds.
They now keep a list. The view is a RocksDB snapshot from just after its overlay's fold, so it holds no memory, and is read past the block cache.

**A view belongs to one number.** Of two backups that begin together, a group may pass the higher number first. One view could have served both, with a count of its users. Instead the other backup begins again, before it has read anything.

**Leases are renewed through the log.** That reaches every replica, so the backup reads on from another if one dies. It costs one entry a group every 2 s.

**A group that has gone back passes the number again.** That gives a second view under the same number, which looks as good as the first. So each renewal answers with the groups' cold starts, and one more follows the last page.

**An erasure waits for an older view.** A compaction keeps whatever a snapshot can see. To drop the view instead would let a stream of erasures keep every backup from ending.

**The directory is not cut.** A topology that says *left* beside rows from before the leave would lose actors. So the command reads it before and after the cut, and cuts again if it changed.

**PostgreSQL pauses.** Its hosts each have their own connections, so the number would have to be a row that every statement checks. Instead one host locks the table of shards and takes a snapshot, the other regions are cut, and the lock is given up by a rollback to a savepoint, which keeps the snapshot.
The server's own timeout for idle transactions ends a pause after 2 s and a view after 30 s, even if that host hangs. No schema changed.

**Clients do not carry the number.** One could otherwise make every replica pin views. So two calls of one client are not ordered by a cut.

## What it costs

Eight bytes a frame, one read of a volatile field at each end, and one comparison for each entry.

## Measured

Each run is a single one, on four cores of a busy machine, with about 100 trades, letters and tasks a second between random purses.

| cluster | the backup | calls during it | its restore |
| --- | --- | --- | --- |
| 3 regions of one node, with standbys; a million purses | 44 s | 4,264, and none failed. The 2,155 trades took 387 ms at the median, and 395 ms before. | not run |
| 1 region of 3 nodes, one of them killed an eighth of the way; 200,000 purses | 17 s, with no second try | 1,888, and none failed | every purse, and the same sum |
| 2 regions on PostgreSQL, 20,000 purses | 10 s | 1,127, and none failed. The slowest took 288 ms, and 236 ms before. | the same, in Tern's own store |

Of 2,000 fresh seeds of `--kind backups`, from 200,001, all restored whole. They had 256 leaves, 238 joins and 99 promotions. A seed takes about 3 s of a core.

### Again, on later code

On `16333f65a`, on a machine that was three to five times overloaded:

- **A million purses,** in three regions of one node with standbys, on four cores. Three Java clients made 100 calls a second between random purses: half trades, a quarter letters and a quarter tasks.
  The backup took 14 s, and none of its 1,356 calls failed. Its 678 trades took 123 ms at the median and 268 at worst, against 125 and 269 in the 20 s before.
  `tern up --restore` into three new regions took 93 s. An export then had every purse and the same sum, and no task was stuck. It was one run.
- **2,000 fresh seeds** of `backups` all restored whole: 1,500 from 590,669,223,000, and 500 from 736,770,209,000.
- **Without the number** (the planted `cut-without-its-number`), 21 of the first 40 of those failed. Of the 20 that were printed, 15 were torn, 4 had a coin twice, and one made no progress.

On `234ab5716`, six scripts on real nodes showed none of their faults: KN4, KN5, O3001, O909b, old founders that stop a region, and PostgreSQL's wraparound.

## Wrong guesses

- **That random faults alone would test the number.** The command's request to pin takes the direct way to each region, so it outruns nearly any effect that goes by a second one. The seeds therefore hold it back by up to 1.2 s. With no group heeding the number, 19 of 40 then fail.
  This was reasoned before the first seed, and the share without the delay was not measured.
- **That any question would do for the roll call.** It had used the end of a hold, which happened to have a short timeout. With another, one lost message was 10 s of silence, so a region counted as away, and backups on a lossy network came out partial.
- **That a backup during which a lost region's restore ends must begin again.** Its cut is from before that, so it rightly says that it lacks the region.
