# Results of the builds up to 5bddda89

[The results](../docs/results.md) have the current figures. "Latest" and "now" on this page mean `5bddda89`.

[The first table](#the-latest-commits) is from the latest commits before [the latest fixes](#speed), which cost up to 20% of the calls a CPU-second, and make failovers longer. The other figures on this page are from commit `db48508` or earlier, unless they name a later one.

A call is cheap, and no run has shown a wrong answer. **But the peak does not pass at a fifth of its size, where the latest commits are later and dearer than `db48508`. Nor do it and the hot lobby pass at full size,** where about half of players' calls take over 20 ms on the
machines that we have, **and the lobby's last run there left 31 million updates without a verdict for over 30 s.**

One thing flatters every CPU figure here: the load comes from a few clients that each batch for 2 ms.
[Other loads](peak.md#other-loads) cost four to eight times as much a call. Server CPU includes storage.

Each figure names its commit. The same build's CPU differed by up to a quarter from one run to the next, with whatever else ran on the
hardware beneath.

## The latest commits

All machines are virtual, and all settings are the defaults but for memory, loops and groups. The *control* is [a bare replicated write](../tools/bench/README.md#why-a-window-was-missed) that runs beside Tern, and shows what the machines allow.

| target | measured | verdict |
| --- | --- | --- |
| `peak.toml` at 0.2 passes 3 runs of 3, at 15,000 calls a CPU-second | `606c334c` passed none on 32 quiet cores: it missed 121, 77 and 326 windows of 1,149, mostly by slow syncs, at 11,680, 11,117 and 11,097. Taking turns with it, `db48508` missed 44, 89 and 48, at 14,825, 14,350 and 14,240 ([the runs](one-machine.md#the-peak)). | **missed**, and **worse than `db48508`**, with 29% more CPU |
| `peak.toml` at 1 passes on five sites, on 200 cores | One run of `92cea2f1` on 180 cores, of which it used 47.5. No violation, but 719 windows of 1,279 missed, and only 57% of players' reads and 49% of their updates were on time. The hypervisor took 15.5 cores from the servers, and the control missed 33 windows of 120 ([the run](full-size.md)). | **missed** by far |
| `lobby.toml` at 0.5 passes 3 runs of 3 | `054621e7` passed none, with 10 to 14 windows of 690 missed, nearly all by slow syncs. `db48508` passed one ([the runs](one-machine.md#the-lobby)). | **missed** |
| `lobby.toml` at 1 passes on five sites | One run of `92cea2f1` was **unsafe by rule 4**: 30.8 million tentative updates had no verdict 30 s after the end. None was seen lost. Once a kill had parted the sequencer from its group's leader, it committed only 45 MB/s, so a partition's backlog never drained. Rules 7 to 10 missed too. `6b8e6c5` had missed only rules 7 and 8, on other machines, and a regression is not ruled out ([the run](full-size.md)). | **missed**, and worse than before |
| `ownership.toml` at 0.2 passes 3 runs of 3 | `687bd790` passed two, and missed 11 windows of 588 in the third. `db48508` passed two as well, for a quarter less CPU ([the runs](one-machine.md#ownership)). | **missed** |
| Calls succeed within 1 s of a kill, and 1.2 s of a silent fault | In one region at 33,000 calls/s, 0.46 to 0.48 s and 0.82 to 1.32 s ([the runs](warm-takeover.md)). At 59,000, 0.91 s and up to 2.44 s. In the whole peak at 0.2, 0.89 to 1.07 s and 1.25 to 1.84 s, where `db48508` took 1.82 to 2.28 s and 1.43 to 1.88 s. At full size on five sites, 10.2 s and up to 8.3 s, and the kill failed 215,946 calls. | **missed**; kills take half as long |
| A region stays 99% on time while a node returns | In one region at 33,000 calls/s, the worst 10 s had 0.3 to 1.7% late, and 0.1 to 3.0% before the latest changes ([the runs](returning-nodes.md)). | **missed** |
| A rolling restart at full size fails no call, and keeps 99% on time | 21,447 calls failed, where 3 million had. About 55% of players' calls were on time over that run, on the same machines as the peak ([the run](full-size.md)). | **missed** |
| Every scenario of the audit keeps the bound of 2 s | On `195b009a`, three of 25 scenarios had 92 later answers among them, the slowest after 2.56 s, all on overloaded machines. `bad-code` also failed a safety check on letters, which is not explained ([the audit](../tests/audit/README.md#results)). | **missed** |
| One caller making calls in turn: a median of 2 ms an update and 1 ms a read | 0.8 to 1.2 ms and 0.3 to 0.5 ms on 8 cores, where both took up to 6 ms. In a cluster's first 20 s, updates took up to 3.3 ms ([the runs](beat.md)). | **met** once the code is warm |
| 100,000 WebSockets a node; 12,000 calls/s on time at 50 µs; half reconnecting at once | Our machines allow 20,000 open files, and the most that we ran was 19,000. The rate is 99.1 to 99.9% on time, at 54 to 77 µs, of which a bare echo takes 25. While half reconnect, 97.1 to 99.5% of the rest are on time ([the runs](sockets-again.md)). | **missed** |
| `players.toml` passes at scale 4, at 90,000 calls a CPU-second | `8cbb9f4b`, with the present beat, passed 2 runs of 2 at 136,664 and 121,708. With uniform keys `18f9be23` passed 1 of 2, at 119,189 and 109,380. Pekko made 7,400 at its best rate, and 28,200 with uniform keys ([the runs](one-machine.md#players-and-pekko)). On another machine `d6ca4f40` had made 77,708 to 90,039, and `db48508` 91,965 to 98,389. | **not shown**: the figure is reached, but on a faster machine, and not in turn with `db48508` |

## What the latest fixes cost

Where the choice was between waiting or refusing and maybe being wrong, [these fixes](bugs/README.md) wait or refuse. Each bug's page has its whole cost.
The tables on this page were measured before them, but for [Speed](#speed) below.

[Waits and refusals](cost-of-safety.md) lists those that remain.

### Formats that changed

These are the changes since `675720e5`, which has wire 3, disk 3 and backup 2. `5699c756` has 4, 4 and 3, and only the first four rows apply to it.

| what | now | what a user of the old one must do |
| --- | --- | --- |
| wire | 5, which talks to neither 3 nor 4 | Stop every node of every region, and start them on the new files. This upgrade cannot be rolled. |
| disk | 5, and 3 and 4 are read. Format 4 added the marks of shards, the terms of each log, the nodes that may serve copies, the list of builds, the random secret, and more of each task and reminder. A data folder may have the files `stuck-runs` and `marks`. Format 5 added [more](../docs/operating/upgrades.md#versions-of-tern), and makes dead letters of those that 4 had held. | Take a backup first, and in a cluster of one region fill in `store.seeds`. The old release refuses a folder that the new one has opened. |
| backup | 4, and 2 and 3 are read. It has the new records, and says whether it is of stopped disks. | Take a new backup, since an old one [can have gaps](../runtime/recovery/README.md#backups-of-older-releases). The old release cannot restore a new one, so keep an old one if you may go back. |
| generated code | changed | Compile actors and Java clients again, against this release. |
| the schema of a build | marks classes, deques and sorted collections, has digests of initial values, and is recorded with the digest of its jars | Have the directory in reach at the first start, and give every node the very same jars. Change no kind of class, record or collection in this very upgrade ([D110](bugs/D110-a-record-became-a-class.md), [D7](bugs/D7-a-class-that-became-a-record-lost-a-value.md)). |
| an update's random numbers | drawn with a secret | Let tentative updates settle first. One that is open at the upgrade draws other numbers for its verdict ([K41](bugs/K41-a-player-searches-for-good-draws.md)). |
| call ids | new for a secured cluster's players, and for HTTP keys that are not ASCII | Let such calls end first. A retry across the upgrade is a new call, and a player's earlier receipts are not found ([X10](bugs/X10-a-player-uses-up-a-tasks-key.md), [W2](bugs/W2-one-key-split-between-doors.md)). |
| a task's random numbers and minted keys | drawn in another way | Let tasks end first. One that had used any cannot be finished afterwards ([X5](bugs/X5-a-player-foretells-a-tasks-dice.md)). |

[Upgrades](../docs/operating/upgrades.md#versions-of-tern) has the procedure.

### Speed

**The fixes cost up to 20% of the calls a CPU-second. A short peak and a short lobby each passed five runs of six before them, and now miss every run.** No run broke a rule of safety.

`675720e5` and `ad49b2b5` took turns on 32 AMD EPYC cores that ran nothing else, three times each, with no run to warm up. Their benches work alike.
The peak and the lobby were cut to 40% of their length, with all their faults. That leaves their code less time to warm up, so compare these figures only with each other.

```sh
for w in peak lobby; do
  awk '/^(duration_s|at_s|for_s) = /{$3*=0.4} /^recover_s = 40/{$3=20} 1' workloads/$w.toml > $w.toml
done
./tern bench workloads/players.toml --scale 1   # 100,000 calls/s
./tern bench peak.toml --scale 0.05             # 30,000
./tern bench lobby.toml --scale 0.05            # 40,000
```

| workload | commit | verdicts | calls a CPU-second | first answer: p50 / p99 / p99.9, ms | confirmation p99, ms |
| --- | --- | --- | --- | --- | --- |
| players | `675720e5` | passed three times | 80,139; 78,175; 75,575 | 5.0 / 8.8 / 11.5; 5.1 / 8.5 / 11.2; 5.2 / 8.6 / 11.3 | |
| | `ad49b2b5` | passed three times | 65,422; 64,968; 69,419 | 5.4 / 9.0 / 11.6; 5.6 / 9.2 / 11.8; 5.5 / 9.0 / 11.7 | |
| short peak | `675720e5` | passed three times | 4,242; 4,269; 4,015 | 4.7 / 201 / 455; 4.6 / 202 / 475; 4.6 / 201 / 442 | 473; 465; 465 |
| | `ad49b2b5` | **missed** rule 7 in 3, 56 and 3 windows of 231, and rule 8 in the second run | 3,518; 3,141; 3,427 | 6.4 / 221 / 778; 7.7 / 228 / 754; 6.5 / 216 / 750 | 473; 492; 475 |
| short lobby | `675720e5` | passed three times | 8,342; 7,679; 7,174 | 1.6 / 7.7 / 188; 1.6 / 8.0 / 192; 1.6 / 8.3 / 209 | 676; 680; 709 |
| | `ad49b2b5` | **missed** rule 7 in 2, 3 and 3 windows of 127 | 6,836; 7,032; 6,858 | 7.2 / 15.4 / 520; 7.1 / 15.2 / 610; 7.2 / 16.9 / 676 | 778; 844; 721 |

The median calls a CPU-second fell by 16% for the players, 19% for the peak and 11% for the lobby. In each, the best new run is below the worst old one.
The peak's worst windows had 98.2, 92.0 and 98.5% on time, and the lobby's 98.0, 97.2 and 97.7%. In the peak's second run, 93.2% of bystanders were on time in the kill.
During that turn of `ad49b2b5` the cores waited 406 s for the hypervisor, and 12 to 81 s in the other turns. We did not trace which fixes cost what.

A call is timed through all its retries. **In the peak's faults, the longest wait is now over 2 s,** though no call fails any more:

| fault | commit | seconds lost | calls failed | longest wait, ms |
| --- | --- | --- | --- | --- |
| peak: kill | `675720e5` | 0.02; 0.05; 0.04 | 0; 0; 0 | 545; 721; 795 |
| | `ad49b2b5` | 0.12; 1.56; 0.10 | 0; 0; 0 | 2,343; 2,294; 2,327 |
| peak: pause | `675720e5` | 0.16; 0.16; 0.14 | 3; 3; 0 | 1,171; 1,204; 1,196 |
| | `ad49b2b5` | 0.27; 0.37; 0.26 | 0; 0; 0 | 2,310; 2,376; 2,343 |
| peak: power loss | `675720e5` | 0.09; 0.09; 0.09 | 1; 1; 1 | 1,393; 1,729; 1,696 |
| | `ad49b2b5` | 0.22; 0.23; 0.14 | 0; 0; 0 | 2,785; 2,720; 2,769 |
| lobby: slow storage | `675720e5` | 0.05; 0.08; 0.08 | 0; 31; 14 | 5,538; 4,456; 4,653 |
| | `ad49b2b5` | 0.47; 0.26; 0.43 | 0; 0; 0 | 2,802; 2,753; 2,851 |
| lobby: first kill | `675720e5` | 0.00; 0.03; 0.03 | 21; 51; 35 | 913; 922; 930 |
| | `ad49b2b5` | 0.19; 0.04; 0.17 | 21; 21; 21 | 926; 926; 930 |
| lobby: partition | `675720e5` | 0.05; 0.05; 0.06 | 495; 511; 469 | 1,671; 1,516; 1,622 |
| | `ad49b2b5` | 0.12; 0.36; 0.35 | 468; 468; 471 | 1,303; 1,556; 1,827 |
| lobby: the kill within that | `675720e5` | 0.05; 0.05; 0.06 | 334; 350; 308 | 1,671; 1,516; 1,622 |
| | `ad49b2b5` | 0.08; 0.35; 0.33 | 307; 307; 310 | 1,303; 1,556; 1,827 |

The lobby's faults overlap, with their recoveries, so a call may count in two rows.

The same comparison was then made with `70c25e25`, which lacks the last few fixes and has [a limit on batches](bugs/M120-large-repeats-got-no-verdict.md) that was later undone. The machine was less steady, and `675720e5` too missed each workload once.
The cores waited 515, 128 and 6 s for the hypervisor in its turns, and 187, 50 and 54 s in those of `70c25e25`.

| workload | commit | verdicts | calls a CPU-second | first answer: p50 / p99 / p99.9, ms | confirmation p99, ms |
| --- | --- | --- | --- | --- | --- |
| players | `675720e5` | passed twice; the second run **missed** rule 7 in 2 windows of 6 | 64,591; 67,437; 82,839 | 5.7 / 10.3 / 13.6; 5.6 / 18.3 / 32.1; 5.3 / 8.7 / 11.2 | |
| | `70c25e25` | passed three times | 46,621; 72,876; 66,880 | 6.5 / 15.2 / 20.6; 5.2 / 8.8 / 11.5; 5.4 / 9.0 / 11.6 | |
| short peak | `675720e5` | passed twice; the first run **missed** rule 7 in 29 windows of 231, and rule 8 | 3,867; 4,465; 4,415 | 5.3 / 208 / 444; 4.7 / 203 / 471; 4.7 / 201 / 451 | 492; 469; 475 |
| | `70c25e25` | **missed** rule 7 in 4, 18 and 3 windows of 231 | 3,537; 3,613; 3,300 | 6.5 / 218 / 778; 6.5 / 220 / 774; 6.8 / 212 / 614 | 479; 477; 479 |
| short lobby | `675720e5` | passed twice; the second run **missed** rule 7 in 1 window of 127 | 7,649; 7,937; 8,297 | 1.7 / 9.3 / 189; 1.6 / 7.9 / 197; 1.6 / 7.7 / 203 | 762; 758; 680 |
| | `70c25e25` | **missed** rule 7 in 4, 3 and 4 windows of 127 | 6,821; 6,988; 7,123 | 7.3 / 18.2 / 643; 7.2 / 15.5 / 668; 7.1 / 16.3 / 598 | 762; 778; 770 |

The median calls a CPU-second fell by 20% for the peak and 12% for the lobby. The players' fell by 1%, but their runs differ too much to show a cost or rule one out.
On `70c25e25` the peak's worst windows had 98.4, 95.9 and 97.8% on time, and the lobby's 97.0, 98.2 and 97.7%.

| fault | commit | seconds lost | calls failed | longest wait, ms |
| --- | --- | --- | --- | --- |
| peak: kill | `675720e5` | 0.48; 0.02; 0.03 | 0; 1; 0 | 606; 606; 573 |
| | `70c25e25` | 0.13; 0.10; 0.10 | 0; 0; 0 | 2,261; 2,245; 2,294 |
| peak: pause | `675720e5` | 0.16; 0.16; 0.15 | 0; 0; 4 | 1,319; 1,196; 1,155 |
| | `70c25e25` | 0.28; 0.31; 0.26 | 0; 0; 0 | 2,228; 2,245; 2,654 |
| peak: power loss | `675720e5` | 0.17; 0.11; 0.09 | 0; 1; 1 | 1,778; 1,720; 1,401 |
| | `70c25e25` | 0.14; 0.22; 0.13 | 0; 0; 0 | 2,753; 2,753; 2,720 |
| lobby: slow storage | `675720e5` | 0.07; 0.07; 0.08 | 1; 53; 13 | 4,260; 2,228; 3,162 |
| | `70c25e25` | 0.44; 0.30; 0.38 | 0; 0; 1 | 3,228; 2,736; 4,227 |
| lobby: first kill | `675720e5` | 0.02; 0.03; 0.03 | 21; 74; 33 | 926; 926; 926 |
| | `70c25e25` | 0.18; 0.04; 0.04 | 21; 21; 21 | 930; 922; 922 |
| lobby: partition | `675720e5` | 0.03; 0.06; 0.06 | 470; 498; 497 | 1,155; 1,663; 1,589 |
| | `70c25e25` | 0.34; 0.37; 0.32 | 471; 469; 468 | 1,540; 1,393; 1,360 |
| lobby: the kill within that | `675720e5` | 0.02; 0.05; 0.05 | 309; 337; 336 | 1,155; 1,663; 1,589 |
| | `70c25e25` | 0.32; 0.36; 0.32 | 310; 308; 307 | 1,540; 1,393; 1,360 |

#### Earlier comparisons

`675720e5` and `1e696dc5`, which has many of the fixes, took turns at `players.toml` at scale 1, on 32 quiet cores. All six runs passed.

| calls a CPU-second | first | second | third |
| --- | --- | --- | --- |
| `675720e5` | 78,647 | 72,140 | 68,484 |
| `1e696dc5` | 76,093 | 66,289 | 69,515 |

The median fell by 4%, which is less than the runs of one commit differ. That workload rejects nothing, and has no multi-instance actor and no fault, so it
shows little of what the fixes cost.

**The fixes broke the lobby, and it is mended only in part.** These are runs of the whole of `lobby.toml` at 0.05 on 32 quiet cores. The first two commits took turns, and the others ran later.

| commit | verdicts | calls a CPU-second | first answer: p50 / p99 / p99.9, ms | confirmation p99, ms |
| --- | --- | --- | --- | --- |
| `675720e5` | passed three times | 8,741; 9,143; 9,338 | 1.6 / 7.7 / 183; 1.6 / 7.6 / 173; 1.6 / 7.5 / 171 | 746; 725; 717 |
| `588ff4e5` | **missed** rules 7 and 8 three times | 7,745; 7,310; 7,647 | 7.1 / 18.3 / 762; 7.3 / 25.6 / 758; 7.1 / 16.3 / 664 | 758; 762; 762 |
| `57fdb82c` | passed twice | 7,321; 7,325 | 7.3 / 15.0 / 541; 7.3 / 14.5 / 565 | 762; 750 |
| `1e09e204` | **missed** rule 7 in one window, in its one run | 7,595 | 7.2 / 13.8 / 614 | 741 |

`588ff4e5` missed 3 or 4 windows of 358, the worst at 96.7% on time, and failed about 40,000 of sydney's updates while virginia's storage was slow. The last two commits mend
[L60](bugs/L60-a-slow-store-was-taken-for-overload.md), [L61](bugs/L61-a-tentative-answer-waits-for-a-slow-disk.md) and [L62](bugs/L62-each-copy-waits-after-a-move.md).
The window that `1e09e204` missed had 98.9% on time, and all its late calls overlapped slow syncs. A tentative answer now waits for a commit, and so feels them. No run broke a rule of safety.

At 0.5, which takes 67 GiB and overloads 32 cores, `57fdb82c` ran once and `1e09e204` twice. The regions outran the sequencer, so 18 to 21 million updates were refused, and the backlog reached 24 million.
**Every receipt had its verdict in time in all three (rule 4).** But all **missed** rules 7 to 10, with 376 to 534 windows of 690, where `054621e7` had missed 10 to 14. Hosts shed 5 to 10 million calls,
and the loops that have the hot lobby lagged. That is [L63](bugs/L63-the-hot-lobby-refuses-millions.md).
With its first cause mended, one run shed 190,000 calls. It still **missed** rules 7 to 10, rule 7 in 316 windows, and refused 21 million updates for outrunning the sequencer.

### Seeds

**Of 20,000 fresh seeds from 640000001, on `be527dd3`, three failed.** The product has not changed since. None lost data or gave a wrong answer: each had one tentative call go unserved.
They are 640001337 ([K170](bugs/K170-a-clock-that-keeps-leaping-stops-tentative-updates.md)), 640019170 ([M171](bugs/M171-two-nodes-and-no-store.md)) and 640016289 ([taken for a fault of the judge](bugs/README.md#seen-once)).
The whole audit and the whole of `./tern mutate` have no recorded run since the fixes. Earlier runs follow.

4,000 fresh seeds, from 1056876994050 on, passed on `f5ccd59f`.
Of 16,000 more from 280939662314, on `5699c756`, four failed: 280939667114 and 280939675916 ([M70](bugs/M70-a-stand-in-shows-an-overtaken-update.md)), 280939677639 ([M71](bugs/M71-a-stopped-decoding-bans-a-query.md)), and 280939677419 ([M80](bugs/M80-a-late-shard-and-a-late-sequencer.md)).
With M70 and M71 mended, one of 6,200 more seeds of `calls` failed, by a fault of the checker ([M72](bugs/M72-the-seeds-took-a-dormant-copy-for-one-in-memory.md)).
2,300 seeds from 610000001 passed on `8880df24`, and 1,500 of `recovery` from 620000001 a little later. Seed 221 of `calls` failed on the way ([M80](bugs/M80-a-late-shard-and-a-late-sequencer.md)), and seed 913192 [by a fault of the judge](bugs/README.md#seen-once).
After further fixes, 2,300 seeds of all kinds from 630000001 passed on `ad49b2b5`.

## Earlier targets

All machines are virtual. *The large machine* has 32 AMD EPYC cores, 125 GiB and one disk, and ran nothing else.
*A small machine* has 8 cores and 32 GiB. A figure is from one run, unless it says otherwise.

| target | measured | commit, machine | verdict |
| --- | --- | --- | --- |
| `players.toml` passes at scale 4, at 50,000 calls a CPU-second | Passed 3 runs of 3, at 118,523, 120,644 and 121,745 | `be4273b`, large | **met** |
| 5 times Pekko on both figures | 400,000 calls/s against 50,000, and 74,242 against 7,837: our worst run and its best. Pekko was not run again. | `d5c820b`, in one sitting | **met**: 8 and 9.5 times |
| One single-instance actor confirms 100,000 updates/s | Passed with 100,000 offered: 99,978 a second, p99 15.7 ms, 1.19 cores. No higher rate is recorded. | before `d5c820b`, 12 busy cores | **met** |
| `lobby.toml` passes at scale 0.5 | Every rule but 7, which missed 25 windows of 690, the worst at 98.36% on time. Confirmation p99 746 ms. We suspect the one disk. At scale 0.05 it passed 2 runs of 2 on 16 cores (`740e21a`, `6b8e6c5`), and none on 8. | `72f0748`, 32 quiet cores | **missed** |
| `lobby.toml` passes at scale 1, on separate machines | Orders 750,000 updates/s through every fault, with no violation and a confirmation p99 of 807 ms. Rules 7 and 8 missed: 91% of its updates and 70% of player calls on time. We did not show why; the hypervisor took up to 3.7 cores of a machine's 8. | `6b8e6c5`, 15 servers | **missed** |
| `peak.toml` passes at scale 0.2, at 15,000 calls a CPU-second | 16,335 calls a CPU-second and no violation. Rules 7 and 8 missed: 99.05% of player updates on time over all, but 89% in the worst window. | `be4273b`, large | **missed**; the CPU figure is met |
| `peak.toml` passes at scale 1, on 120 cores in five sites | 601,822 calls/s on 38 cores of CPU. No violation seen, though order went unverified. Rules 7 and 8 missed by far: 48% of player calls on time, on machines that lost much time to their hypervisor. `b463313` had 86% on other machines, and missed rules 6 to 9. | `99425a4`, 30 servers of 4 cores | **missed** |
| `ownership.toml` passes at scale 0.2 | Passed once, at 8,536 calls a CPU-second. The run before (`e3de42e`) missed rule 8 in the leave, with 92.8% of bystanders on time. The leave has since been paced, and the whole file not run again at this scale. | `2cdc665`, large | **met** in 1 run of 2 |
| After a kill or pause at peak, answers within 1.5 s | `failover.toml`, 30,000 calls/s in a region of three nodes, six runs. The longest wait of any caller: 0.93 s for a kill, 1.37 s for a pause, 1.31 s for a power loss. On 248 machines 0.84, 1.34 and 1.71 s. | up to `4491b3a`, small | **met** at that load, but for the power loss on 248 machines |
| The same, in `peak.toml` at 0.2 | The longest waits were 1.84 s for the kill and 1.85 s for the power loss. | `be4273b`, large | **missed** |
| A rolling restart fails no call | None failed in the same six runs. It cost 1.3 to 2.4 s of on-time calls, and the longest wait was 1.85 s. | up to `4491b3a`, small | **met** |
| An idle actor takes 200 bytes beyond its state | 150, by the growth of all heaps from 1 to 3 million actors. From 0.2 to 1 million it is 209, as the store's buffers are still filling. | `4491b3a` | **met** over the larger range |
| 1,000 simulated nodes | 40 seeds of 40 kept the invariants | `471a101` | **met** |
| 250 one-core machines pass | `peak.toml` at 0.05, on the 248 that worked: no violation, but 35 windows of 865 missed, the worst at 97.8% on time. An earlier build missed one. | `e3de42e` | **missed** |
| An idle node's cost is bounded | Of 250 nodes, the median takes 3% of a core and 15 connections, and the busiest 6% and 91. A coordinator's cost grows with the square root of its region. Three store nodes a region still hear from every other, once a second. | `e3de42e` | **met** but for those three |

The journal has the bottlenecks and what was tried: [the peak and memory](peak.md), [the lobby and the hot actor](hot-lobby.md),
[many machines](scale.md), [failover](failover.md) and [the tail](tail-latency.md).
See also [sizing](../docs/sizing.md).

## All four at a small scale

One run each on `4b572d7`, two at a time on halves of a 32-core machine with one disk, which was also compiling. None had a violation.

| workload | verdict |
| --- | --- |
| `peak.toml`, 0.05 | passed |
| `ownership.toml`, 0.05 | passed |
| `lobby.toml`, 0.05 | **missed** rule 7 in 7 windows of 358, six of them at 170 to 180 s; the worst had 97.8% on time |
| `players.toml`, 1 | **missed** rule 7 |

On machines of 8 cores they do not pass reliably: on `99425a4`, `peak.toml` passed 1 run of 8 and `ownership.toml` 4 of 8.

## What a call costs

![Calls a server CPU-second in each run of Tern and of Pekko](../docs/plots/calls-per-cpu-second.svg)

![The 99th percentile of latency in each run of players.toml](../docs/plots/players-p99.svg)

The [baseline](baseline.md) and `be4273b` took turns on the large machine, at 400,015 calls a second. Each brings its own bench,
which gave the baseline's nodes three loops and the others two.

| run | commit | verdict | updates on time | p50 / p99 / p99.9, ms | server cores | calls a server CPU-second |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | missed | 97.17% | 6.2 / 35.6 / 111.1 | 5.75 | 69,564 |
| 2 | `be4273b` | passed | 99.92% | 8.1 / 13.4 / 19.2 | 3.38 | 118,523 |
| 3 | baseline | missed | 97.07% | 6.4 / 32.6 / 73.2 | 5.91 | 67,707 |
| 4 | `be4273b` | passed | 99.99% | 8.2 / 13.3 / 16.8 | 3.32 | 120,644 |
| 5 | baseline | missed | 95.90% | 6.3 / 63.5 / 110.6 | 5.61 | 71,266 |
| 6 | `be4273b` | passed | 99.97% | 8.0 / 13.1 / 17.7 | 3.29 | 121,745 |

The median run does 73% more for its CPU, and the median call takes about 2 ms longer. In an earlier sitting `d5c820b` passed three times,
at 92,099, 87,633 and 74,242, and the baseline missed three times.

Pekko ran twice in that earlier sitting, on one unreplicated PostgreSQL. It kept its p99 under 20 ms at 50,000 calls/s in one run and
only at 20,000 in the other, and failed at 80,000 in both. **Its median call is faster**: at 50,000, 0.5 ms for a read and
2 ms for an update. Its hottest key is what limits it. For uniform keys, see
[the later runs](one-machine.md#players-and-pekko).

## The peak on one machine

`peak.toml` at scale 0.2 on the large machine: 15 nodes, and 120,671 calls a second. This is every run of the whole file. None had a safety
violation, and none passed. From `e3de42e` on, actors that are not live start cold.

| commit | calls a server CPU-second | player updates on time | windows that missed rule 7, of 1,149 | the worst | rule 8 |
| --- | --- | --- | --- | --- | --- |
| `f29f5d4` | 12,637 | 97.88% | 69 | 84.5% | 1 of 6 missed |
| `e3de42e` | 11,685 | 99.09% | 63 | 96.2% | held |
| `2cdc665` | 14,187 | not kept | 16 | 98.2% | not kept |
| `be4273b` | **16,335** | 99.05% | 100 | 89.0% | 1 of 6 missed, at 98.6% |

The last took 63 GiB of memory and 58 GiB of disk. The kill, the pause and the power loss cost it 0.19, 0.49 and 0.26 s of calls, and their
longest waits were 1.84, 1.38 and 1.85 s. So **at this load a kill and a power loss miss the 1.5 s** that they meet in `failover.toml`.

**The bottleneck is not the CPU,** of which the servers use 7.4 cores of 32. Outside the faults, calls are late in a few seconds that hit all five regions
alike: in the last run 2 to 15% of calls in eight seconds from 197 to 213, and 8% at 267. So the cause is something that they share, which leaves the disk,
the generator and the hypervisor. We did not find which. In the run of `2cdc665`, a probe's fsync took at most 12 ms in such seconds.

## On a small machine

**Neither workload passes reliably at scale 0.05 on 8 cores,** where 15 nodes, the generator and the links take six. These are two runs of each
on each of four machines, on `99425a4`. None had a safety violation.

| workload | passed | player updates on time, % | server cores |
| --- | --- | --- | --- |
| `peak.toml` | 1 of 8 | 74.6, 93.3, 93.4, 96.1, 98.5, 98.6, 99.1, 99.5 | 4.1 to 5.2 |
| `ownership.toml` | 4 of 8 | 88.7, 98.1, 99.1, 99.3, 99.3, 99.7, 99.7, 99.9 | 2.5 to 4.2 |

On the builds before it, `peak.toml` missed 14 runs of 14, and one more filled its disk; `ownership.toml` passed 2 of 6, and none of 2 with no optimizing compiler.

That is worse than `f29f5d4` did, below. These machines had themselves slowed during the day: the JVM's first compiler, whose work hardly changes, took
28 s in an early run and 37 to 54 s in these. Cold actors now cost reads as well. But `f29f5d4` was not run beside them, so a decline of Tern's own is not ruled out.

## The long workloads against the baseline

At scale 0.05, on nine small machines, each of which ran one workload on both commits. No run had a safety violation.
The comparison is not like for like, since each commit brings its own bench. The newer one keeps its nodes in one scheduling
session, which favours it, gives smaller heaps, and counts a tentative answer that is later rejected as a failure.

| workload | commit | verdicts | player updates on time, % | calls a server CPU-second |
| --- | --- | --- | --- | --- |
| peak | baseline | missed three times | 98.68, 97.91, 99.40 | 6,087, 5,436, 6,684 |
| | `f29f5d4` | missed; missed, with a full disk; passed | 99.01, 98.25, 99.72 | 6,802, 6,013, 7,977 |
| ownership | baseline | passed; passed; missed | 99.72, 99.77, 99.68 | 3,461, 3,408, 3,025 |
| | `f29f5d4` | passed three times | 99.79, 99.83, 99.78 | 4,063, 4,152, 3,630 |
| lobby | baseline | void; missed; void | 95.71, 95.34, 95.33 | 9,090, 8,366, 9,115 |
| | `f29f5d4` | void three times, and missed rule 8 too | 97.02, 97.03, 96.45 | 11,150, 10,579, 10,212 |
| | with G1 regions of 4, 4 and 8 MiB | void; missed; passed | 96.78, 97.20, 97.23 | 11,029, 10,639, 11,053 |

The hot lobby's own updates **got worse**: 99.0 to 99.3% on time at the baseline, and 97.4 to 97.7% on `f29f5d4`. With the
larger regions they were at 99.0 to 99.6%, so 4 MiB is now the default. The one run that passed had 8 MiB.
One more run with 4 MiB, on a shared 32-core machine, passed every rule at 7,683 calls a CPU-second.
[Later runs](hot-lobby.md), on 16 of its cores, passed at 13,791 and 12,663.

## The trade-offs

| choice | the other side | measured |
| --- | --- | --- |
| [Fence-checked reads](reads.md) | leases, `host.lease_ms` | The same CPU. Leases cut the median from 6.6 to 2.7 ms, but lengthen failovers and trust clocks. |
| [Log batches, fold later](collector.md) | apply each write, `store.write_path` | 87,000 to 112,000 calls a CPU-second, against 57,000 to 74,000 |
| [G1](collector.md) | ZGC, Parallel | Machines differ more than collectors. ZGC did better on the lobby's tail, for 9% more CPU. |

At about twice a region's capacity, [goodput](overload.md) is 85 to 92% of the ceiling with 0.5 ms handlers.
With 50 µs handlers the worst 10 s kept 90% of the best goodput at any load (`b5b12e1`).

## Reproducing them

```
./tern bench workloads/players.toml --scale 4      # 75 s
./tern bench workloads/hot-player.toml
./tern bench workloads/peak.toml --scale 0.2       # 9 minutes; leave it 80 GiB of disk
./tern bench workloads/lobby.toml --scale 0.5
./tern bench workloads/ownership.toml --scale 0.2
./tern bench workloads/tour.toml
./tern bench workloads/failover.toml
./tern bench workloads/overload-cheap.toml --loops 1 --heap-mib 2048 --lanes 4
./tern bench workloads/players.toml --scale 5 --measure-heap    # and at scale 15, for the slope
./tern sim --nodes 1000 --seeds 100
```

For the baseline, `git worktree add ../tern-baseline baseline` and run the same there, turn about.
[The bench](../tools/bench/README.md#across-machines) says how to run across machines. The Pekko benchmark is not part of this repository;
[the journal](baseline.md) describes it.

## The peak on five sites

`peak.toml` at scale 1 ran on 30 servers of 6 cores, [twice](full-size.md#five-sites), with `92cea2f1`. It used 47 cores, and the tunnels 17 more. No answer was wrong, but **only about half of
players' updates were on time**: the hypervisor took 12 to 16 cores, and a commit took 11 ms. So spare cores do not make up for stolen ones, and we have found no size that passes on such machines.
The longest waits were 7 to 10 s in a kill, a pause, a power loss and a rolling restart.

## A fifth of the peak on five sites

`peak.toml` at 0.2 ran on 15 servers of 4 cores, once with each of two builds. Neither passed, and most late calls overlapped time stolen by the hypervisor.

| build | windows missed, of 1,149 | calls a CPU-second | longest wait in the kill, the pause and the power loss |
| --- | --- | --- | --- |
| before the work on lateness | 489 | | |
| `70c94a46` | 290 | 9,079 | 2.06, 3.36 and 2.13 s |
