# Runs of the check of the promises

Each earlier run of [the check](../tests/promises/check/README.md), oldest first, the worse ones too. [The results](../tests/promises/RESULTS.md) have the last.

| run | commit | answers | faults | broken lines |
| --- | --- | --- | --- | --- |
| [1](#run-1-675720e5) | `675720e5` | 492,056 | 73 | R5.b, R5.d, R17, R18, R19, R22, R24, R33, R36, R37 |
| [2](#run-2-675720e5) | `675720e5` | 511,211 | 73 | R2.c, R5.b, R5.d, R17, R18, R19, R22, R33, R36, R37, R60 |
| [3](#run-3-20f2f3b0) | `20f2f3b0` | 548,666 | 73 | R2.c, R3.b, R5.b, R5.d, R6.a, R22, R24, R37, R45, R60 |
| [4](#run-4-607ca24c) | `607ca24c` | 515,416 | 73 | R2.c, R3.b, R5.b, R5.d, R6.a, R22, R24, R37, R45 |
| [5](#run-5-8843670c), the wider scenarios | `8843670c` | 205,603 | 15 | R2.c, R5.a, R22, R38, R75 |
| [6](#run-6-588ff4e5), all 17 scenarios | `588ff4e5` | 720,703 | 88 | R2.c, R3.c, R5.a, R5.b, R6.a, R9, R22, R37, R38, R60 |
| [7](#run-7-5699c756), all 17 scenarios | `5699c756` | 729,250 | 88 | R2.c, R5.a, R22, R37, R38; and R28, by a test |
| [8](#run-8-a0eee35b), all 17 scenarios | `a0eee35b` | 737,517 | 88 | R85, by a fault of the check |
| [9](#run-9-ad49b2b5), all 17 scenarios | `ad49b2b5` | 782,012 | 88 | none |
| [10](#run-10-292f7b60), all 17 scenarios | `292f7b60` | 859,100 | 88 | none |
| [11](#run-11-304b9290), all 21 scenarios | `304b9290` | 959,624 | 100 | R5.a, R5.d, R6.b, R38, R60 |
| [12](#run-12-8cc97cd1), all 21 scenarios | `8cc97cd1` | 776,082 | 100 | none |
| [13](#run-13-d9c84e94), all 25 scenarios | `d9c84e94` | 850,943 | 111 | R5.a, R5.d, R37, R38 |
| [14](#run-14-25177b55), all 29 scenarios | `25177b55` | 922,751 | 119 | R5.a, R5.d |
| [18](#run-18-ebe7ffed), all 30 scenarios | `ebe7ffed` | 1,123,408 | 180 | R38, R60 |

U1, M8 and the like are in [the list of bugs](bugs/README.md). The check's own findings are these:

| finding | what happens | bug |
| --- | --- | --- |
| P-1 | An update that changes a field and then rejects by `orElseThrow` keeps its change. | U1 |
| P-2 | One key is applied twice if it is sent through two regions. | M8 |
| P-3 | A caller who is sent away by a leaving region has his key applied twice. | M8 |
| P-4 | After a stall of its store and a host's death, a region's views go back and call themselves current. | M14 |
| P-5 | A copy that is many seconds behind gives no `staleMs`, or far too small a one. | M14 |
| P-6 | A host that has been replaced says `tentative` of a receipt whose verdict its region has given. | listed with M19, but has a cause of its own |
| P-7 | A region whose own store is away refuses every copy that is not in memory. | M11 |
| P-8 | Nodes that have just restarted answer later than 2 s. | L9 |
| P-9 | A leaving region refuses tentative updates. | M12 |
| P-10 | Updates that were answered are thrown away as "lost", though the region's store is well. | M15 |
| P-11 | A task that asks for a move runs out of time if its actor is running other tasks. | P-11 |
| P-12 | In a cut-off region, a few large copies have a small one's updates refused. | [P-12](bugs/P-12-large-copies-keep-a-small-one-out.md) |
| P-13 | In a rolling upgrade, a task that asks for no move can be in doubt as a node stops. | [P-13](bugs/P-13-a-task-is-in-doubt-as-a-node-stops.md) |
| P-14 | As a region's store stalls, a tentative read of a seldom used actor can be refused. | [P-14](bugs/P-14-a-read-is-refused-as-a-store-stalls.md) |
| P-15 | An HTTP client that shuts down its sending side loses its large responses. | [P-15](bugs/P-15-a-half-closed-client-loses-responses.md) |
| P-16 | The check's hostile player speaks a wire format that the nodes no longer do, so his attacks are not made. | [P-16](bugs/P-16-the-hostile-player-spoke-an-old-format.md), in the check and not in Tern |
| P-670 | A numbered key that is in doubt as its region leaves is never settled. | [P-670](bugs/P-670-a-numbered-key-stays-in-doubt-after-a-leave.md) |

## Run 1: `675720e5`

One run of each scenario: 492,056 answers and 73 faults, in 14 minutes. `restarts` was then made harsher and run again, and that run is the one counted.
**No confirmed update was lost, reordered or forked, and no linearizable read was stale. Ten lines are broken, and R2.c was in another run.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 136,417 |
| R1.b | a confirmed update keeps its place | held in 266,428 |
| R2.a | no two activations commit | held in 113,845 |
| R2.b | a single-instance call sees the latest confirmed state | held in 117,121 |
| R2.c | a single-instance call is answered within 2 s | held in 158,099, but **BROKEN** in 250 of 56,612 in another run of `restarts`: P-8 (L9) |
| R3.a | every copy rests on a prefix of one order | held in 187,163 |
| R3.b | the rest of a view is its region's tentative updates | held in 96,659 |
| R3.c | a view has all of its region's tentative updates | held in 66,257 |
| R3.d | it has them in submission order | held in 5,977 |
| R4 | visible in every region within 3 s (p99) | held in 135,088. In `store` 0.93% were late, so P-4 (M14) may break it in another run |
| R5.a | tentative calls are served in a region that is cut off | held in 2,372 |
| R5.b | tentative calls are served while the region's store is away | **BROKEN** in 23 of 784 (`store`): P-7 (M11) |
| R5.c | each tentative update gets a true verdict | held in 70,569 |
| R5.d | no tentative update is thrown away as "lost" | **BROKEN** in 40 of 70,424 (`crashes`, `pauses`): P-10 (M15) |
| R6.a | faults cost no right answer | held in 1,251,878 |
| R6.b | service comes back after faults | held in 78,907 |
| R7 | an old or empty disk catches up first | held in 63,513 |
| R8 | no confirmed data is lost | held in 213,159 |
| R9 | confirmations keep their order, and queues drain | held in 64,651 |
| R10 | conflict storms do not slow bystanders | held in 1,429 |
| R11 | no second activation after a partition or a join | held in 49,810 |
| R12 | a rejected update is not applied | held in 10,418 |
| R13 | a refused or invalid attempt is not applied | held in 144,064 |
| R14 | a retry settles a doubt | held in 2,323 |
| R15 | a call is applied once for each id | held in 164,101 |
| R16 | a repeat gets the first outcome | held in 9,563 |
| R17 | a key is applied once, through whichever region | **BROKEN** in 30 of 30 (`calm`, `regions`): P-2 (M8) |
| R18 | a key holds in the heir and the namesake | **BROKEN** in 20 of 205 (`regions`): P-3 (M8) |
| R19 | an update that throws leaves the state as it was | **BROKEN** in 243 of 788 (every scenario): P-1 (U1) |
| R20 | a version counts the updates applied | held in 289,350 |
| R21 | ifVersion holds | held in 3,388 |
| R22 | every other call is answered within 2 s | **BROKEN** in 573 of 270,237 (`restarts`): P-8 (L9) |
| R23 | a wrong request is invalid | held in 542 |
| R24 | a receipt answers, and keeps its verdict | **BROKEN** in 2 of 59,296 (`pauses`): P-6 (with M19) |
| R30 | a cut-off region serves its own actors | held in 233 |
| R31 | a socket's updates keep their order | held in 34,985 |
| R33 | views do not go back | **BROKEN** in 62 of 189,196 (`store`): P-4 (M14) |
| R34 | a confirmed view is no older than its caller was told | held in 8,860 |
| R35 | the latest view is linearizable | held in 7,262 |
| R36 | a copy that is behind says so in staleMs | **BROKEN** in 319 of 1,509 (`power`, `links`, `store`, `disks`): P-5 (M14) |
| R37 | tentative calls are served in a region that is leaving | **BROKEN** in 210 of 396 (`regions`): P-9 (M12) |
| R39 | a task makes each update once | held in 14,704 |
| R42 | only a confirmed update has effects | held in 8,196 |
| R43 | a letter gets exactly one turn | held in 6,173 |
| R44 | letters keep their order | held in 4,463 |
| R45 | a reminder fires once, and not early | held in 3,933 |
| R46 | no update is confirmed after a deletion | held in 1,876 |
| R52 | a watch shows only values that existed | held in 20,712 |
| R53 | a watch never goes back | held in 41,244 |
| R54 | a watch ends on the latest value | held in 90 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 97,317 |
| R60 | no call fails in a rolling upgrade | held in 8,727 |
| R61 | joins and leaves lose nothing | held in 68,389 |
| R62 | a full disk loses nothing | held in 63,513 |
| R69 | nothing confirmed depends on a clock | held in 76,257 |
| R71 | an upgrade that adds a field loses nothing | held in 41,788 |
| R85 | the commands work, and each node comes back | held in 10 |

Not exercised: R25, R26, R27, R28, R29, R32, R38, R40, R41, R47, R48, R49, R50, R51, R55, R56, R57, R59, R63, R64, R65, R66, R67, R68, R70, R72, R73, R74, R75, R76, R77, R78, R79, R80, R81, R82, R83, R84, R86.

Excused, by [the allowances](../tests/promises/check/README.md#allowances): 145 updates were lost with a host that died while its store was stalled (R5.d), 33 views went back after a stall
and said that they were stale (R33), and 9 tasks stayed in doubt because their actor had moved (R14).

**One known bug was not seen:** a replaced host's view that lacks what its successor has accepted (R3.c). 15 pauses and 6 isolations did not show it.
The tests that do show it cut single links inside a region, which `tern fault` cannot.

The check had 8 of 32 cores, and other work kept the rest busy. The recorder never stalled. The only late answers were in `restarts`, which starves its nodes on purpose.
None came from the machine's load: an earlier run of the other scenarios, at a load average of 27 to 80, had none either.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 30,755 | 1 | 47 | 35% | 0 s | 22 |
| `crashes` | 41,262 | 13 | 75 | 46% | 0 s | 18 |
| `pauses` | 70,077 | 20 | 76 | 37% | 0 s | 15 |
| `restarts` | 113,140 | 2 | 85 | 36% | 0 s | 19 |
| `power` | 33,145 | 4 | 61 | 41% | 6 s | 15 |
| `links` | 44,384 | 5 | 82 | 29% | 0 s | 17 |
| `store` | 55,435 | 7 | 94 | 30% | 0 s | 15 |
| `disks` | 47,084 | 13 | 91 | 39% | 0 s | 15 |
| `regions` | 34,440 | 7 | 71 | 43% | 1 s | 20 |
| `upgrade` | 22,334 | 1 | 52 | 44% | 0 s | 18 |

## Run 2: `675720e5`

The same build, before any of those bugs was mended. Each scenario ran once: 511,211 answers and 73 faults, in 15 minutes.
**No confirmed update was lost, reordered or forked, and no linearizable read was stale. Eleven lines are broken, ten of them by known bugs.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 141,099 |
| R1.b | a confirmed update keeps its place | held in 275,015 |
| R2.a | no two activations commit | held in 118,981 |
| R2.b | a single-instance call sees the latest confirmed state | held in 122,369 |
| R2.c | a single-instance call is answered within 2 s | **BROKEN** in 83 of 166,821 (`restarts`): L9 |
| R3.a | every copy rests on a prefix of one order | held in 192,787 |
| R3.b | the rest of a view is its region's tentative updates | held in 99,916 |
| R3.c | a view has all of its region's tentative updates | held in 68,322 |
| R3.d | it has them in submission order | held in 6,229 |
| R4 | visible in every region within 3 s (p99) | held in 140,151. In `store` 0.77% were late |
| R5.a | tentative calls are served in a region that is cut off | held in 2,414 |
| R5.b | tentative calls are served while the region's store is away | **BROKEN** in 33 of 753 (`store`): M11 |
| R5.c | each tentative update gets a true verdict | held in 71,940 |
| R5.d | no tentative update is thrown away as "lost" | **BROKEN** in 47 of 71,790 (`crashes`, `pauses`, `restarts`): M15 |
| R6.a | faults cost no right answer | held in 1,289,865 |
| R6.b | service comes back after faults | held in 79,286 |
| R7 | an old or empty disk catches up first | held in 65,247 |
| R8 | no confirmed data is lost | held in 219,412 |
| R9 | confirmations keep their order, and queues drain | held in 65,629 |
| R10 | conflict storms do not slow bystanders | held in 1,408 |
| R11 | no second activation after a partition or a join | held in 52,326 |
| R12 | a rejected update is not applied | held in 10,824 |
| R13 | a refused or invalid attempt is not applied | held in 149,683 |
| R14 | a retry settles a doubt | held in 2,684 |
| R15 | a call is applied once for each id | held in 170,317 |
| R16 | a repeat gets the first outcome | held in 9,682 |
| R17 | a key is applied once, through whichever region | **BROKEN** in 30 of 30 (`calm`, `regions`): M8 |
| R18 | a key holds in the heir and the namesake | **BROKEN** in 20 of 219 (`regions`): M8 |
| R19 | an update that throws leaves the state as it was | **BROKEN** in 288 of 857 (every scenario): U1 |
| R20 | a version counts the updates applied | held in 299,724 |
| R21 | ifVersion holds | held in 3,717 |
| R22 | every other call is answered within 2 s | **BROKEN** in 558 of 279,124 (`restarts`): L9 |
| R23 | a wrong request is invalid | held in 549 |
| R24 | a receipt answers, and keeps its verdict | held in 61,927. P-6 did not show, but nothing had been mended |
| R30 | a cut-off region serves its own actors | held in 208 |
| R31 | a socket's updates keep their order | held in 34,932 |
| R33 | views do not go back | **BROKEN** in 60 of 195,353 (`store`): M14 |
| R34 | a confirmed view is no older than its caller was told | held in 8,904 |
| R35 | the latest view is linearizable | held in 7,726 |
| R36 | a copy that is behind says so in staleMs | **BROKEN** in 321 of 1,490 (`power`, `links`, `store`, `disks`, `regions`): M14 |
| R37 | tentative calls are served in a region that is leaving | **BROKEN** in 218 of 425 (`regions`): M12 |
| R39 | a task makes each update once | held in 15,087 |
| R42 | only a confirmed update has effects | held in 8,495 |
| R43 | a letter gets exactly one turn | held in 6,373 |
| R44 | letters keep their order | held in 4,676 |
| R45 | a reminder fires once, and not early | held in 4,191 |
| R46 | no update is confirmed after a deletion | held in 2,056 |
| R52 | a watch shows only values that existed | held in 21,498 |
| R53 | a watch never goes back | held in 42,816 |
| R54 | a watch ends on the latest value | held in 90 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 102,289 |
| R60 | no call fails in a rolling upgrade | **BROKEN** in 1 of 10,782 (`upgrade`): P-11, which is new |
| R61 | joins and leaves lose nothing | held in 70,407 |
| R62 | a full disk loses nothing | held in 65,247 |
| R69 | nothing confirmed depends on a clock | held in 78,205 |
| R71 | an upgrade that adds a field loses nothing | held in 47,735 |
| R85 | the commands work, and each node comes back | held in 10 |

The same lines as in run 1 were not exercised.
Excused: 150 updates were lost with a host that died while its store was stalled (R5.d), 45 views went back after a stall and said that they were stale (R33),
and 5 tasks stayed in doubt because their actor had moved (R14).

- **R2.c and R22.** Every late answer came from a node that had just restarted.
- **R5.b.** Every refusal was of an actor that is seldom used.
- **R5.d.** All 47 updates came over a WebSocket with no key. 41 were lost in an isolation, five in a kill, and one in a pause.
- **R36.** The examples are of the three cases of P-5: just after a cut heals, after a region's restart, and after a failover inside a cut. Those of `store` include P-4's views.
- **R60.** A task with `move=here` was refused after 1.40 s, while its actor was running other tasks. It was not applied. Two more such calls were `in_doubt` after 1.5 s
  with no fault in force, in `calm` and `pauses`; R6.b allows so few. This is [P-11](bugs/P-11-a-move-runs-out-of-time-behind-tasks.md).

The check had 10 of 32 cores to itself. Compiles and single unit tests ran on 20 of the others, at a low priority. The recorder never stalled.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 31,215 | 1 | 50 | 35% | 0 s | 6 |
| `crashes` | 43,115 | 13 | 77 | 53% | 5 s | 9 |
| `pauses` | 69,673 | 20 | 78 | 45% | 0 s | 8 |
| `restarts` | 117,606 | 2 | 86 | 40% | 0 s | 12 |
| `power` | 37,754 | 4 | 69 | 59% | 10 s | 17 |
| `links` | 45,644 | 5 | 85 | 34% | 0 s | 12 |
| `store` | 55,880 | 7 | 93 | 39% | 0 s | 12 |
| `disks` | 48,670 | 13 | 94 | 51% | 0 s | 11 |
| `regions` | 35,790 | 7 | 69 | 55% | 0 s | 19 |
| `upgrade` | 25,864 | 1 | 60 | 58% | 0 s | 20 |

## Run 3: `20f2f3b0`

The first run after the fixes. Each scenario ran once: 548,666 answers and 73 faults, in 16 minutes.
**No confirmed update was lost, reordered or forked, and no linearizable read was stale. R17, R18, R19, R33 and R36 now hold. No open bug explained R45 or R60.** They are now on the pages of [E25](bugs/E25-a-fast-clock-fires-reminders.md) and [P-11](bugs/P-11-a-move-runs-out-of-time-behind-tasks.md).

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 145,298 |
| R1.b | a confirmed update keeps its place | held in 283,603 |
| R2.a | no two activations commit | held in 121,893 |
| R2.b | a single-instance call sees the latest confirmed state | held in 125,414 |
| R2.c | a single-instance call is answered within 2 s | **BROKEN** in 1,575 of 178,973 (`restarts`): L9 |
| R3.a | every copy rests on a prefix of one order | held in 200,288 |
| R3.b | the rest of a view is its region's tentative updates | **BROKEN** in 1 of 104,381 (`restarts`): M16, by its signs |
| R3.c | a view has all of its region's tentative updates | held in 71,364 |
| R3.d | it has them in submission order | held in 6,690 |
| R4 | visible in every region within 3 s (p99) | held in 144,610 |
| R5.a | tentative calls are served in a region that is cut off | held in 2,459 |
| R5.b | tentative calls are served while the region's store is away | **BROKEN** in 36 of 715 (`store`): M11 |
| R5.c | each tentative update gets a true verdict | held in 74,623 |
| R5.d | no tentative update is thrown away as "lost" | **BROKEN** in 33 of 74,489 (`pauses`, `restarts`): M15 |
| R6.a | faults cost no right answer | **BROKEN** in 1 of 1,350,185 (`restarts`): the view of R3.b |
| R6.b | service comes back after faults | held in 79,049 |
| R7 | an old or empty disk catches up first | held in 66,393 |
| R8 | no confirmed data is lost | held in 226,513 |
| R9 | confirmations keep their order, and queues drain | held in 67,851 |
| R10 | conflict storms do not slow bystanders | held in 1,298 |
| R11 | no second activation after a partition or a join | held in 53,357 |
| R12 | a rejected update is not applied | held in 11,224 |
| R13 | a refused or invalid attempt is not applied | held in 159,258 |
| R14 | a retry settles a doubt | held in 2,975 |
| R15 | a call is applied once for each id | held in 183,357 |
| R16 | a repeat gets the first outcome | held in 10,024 |
| R17 | a key is applied once, through whichever region | held in 76 |
| R18 | a key holds in the heir and the namesake | held in 246 |
| R19 | an update that throws leaves the state as it was | held in 897 |
| R20 | a version counts the updates applied | held in 309,313 |
| R21 | ifVersion holds | held in 3,617 |
| R22 | every other call is answered within 2 s | **BROKEN** in 1,835 of 295,515 (`restarts`): L9 |
| R23 | a wrong request is invalid | held in 577 |
| R24 | a receipt answers, and keeps its verdict | **BROKEN** in 2 of 66,791 (`store`): P-6 |
| R30 | a cut-off region serves its own actors | held in 238 |
| R31 | a socket's updates keep their order | held in 36,016 |
| R33 | views do not go back | held in 204,273 |
| R34 | a confirmed view is no older than its caller was told | held in 9,453 |
| R35 | the latest view is linearizable | held in 7,977 |
| R36 | a copy that is behind says so in staleMs | held in 1,693 |
| R37 | tentative calls are served in a region that is leaving | **BROKEN** in 192 of 346 (`regions`): M12 |
| R39 | a task makes each update once | held in 16,130 |
| R42 | only a confirmed update has effects | held in 8,674 |
| R43 | a letter gets exactly one turn | held in 6,592 |
| R44 | letters keep their order | held in 4,839 |
| R45 | a reminder fires once, and not early | **BROKEN** in 1 of 4,077 (`crashes`): new, and akin to E25 |
| R46 | no update is confirmed after a deletion | held in 2,289 |
| R52 | a watch shows only values that existed | held in 22,405 |
| R53 | a watch never goes back | held in 44,630 |
| R54 | a watch ends on the latest value | held in 90 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 106,178 |
| R60 | no call fails in a rolling upgrade | **BROKEN** in 1 of 11,172 (`upgrade`): as in P-11, which is listed as fixed |
| R61 | joins and leaves lose nothing | held in 70,421 |
| R62 | a full disk loses nothing | held in 66,393 |
| R69 | nothing confirmed depends on a clock | held in 83,244 |
| R71 | an upgrade that adds a field loses nothing | held in 48,848 |
| R85 | the commands work, and each node comes back | held in 10 |

The same lines as in run 1 were not exercised.
Excused: 134 updates were lost with a host that died while its store was stalled (R5.d), and 92 views went back after a stall and said that they were stale (R33).

- **R2.c and R22.** Every late answer came from a node that had just restarted. There were 3,410, against 641 in run 2. Why there were more was not traced.
- **R3.b and R6.a.** As a backlog drained, a socket was told that an update was confirmed as version 332. A read sent to that node 0.3 ms later got version 315 and 162 tentative updates,
  with that update in place 326 and no `staleMs`. 41 ms later the view was at version 373. M16 is written of a rejection, but its cause fits: over 128 updates were open, and the verdict came before the rebase.
- **R5.b.** Every refusal was of an actor that is seldom used.
- **R24.** Both answers came from an isolated host, after its region had given the verdict.
- **R45.** Reminder 14117 was set for 2.5 s, and had not rung when the record ended 45 s later. Its host's clock was an hour ahead, and was put right within a second of the call.
  So, by reading, it was stored as due in an hour, and is late and not lost. E25 has that cause, but tells only of reminders that fire early. The slow read-back made `crashes` longer.
- **R60.** A task of `errand-1` at `oregon-2` was `in_doubt`: "the store or the actor's region did not answer in time". That is the reason that P-11 gave. Its cause was not traced.

The check had 10 of 32 cores, and other work was kept off them. The recorder stalled for 0.1 s in `power`.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 31,309 | 1 | 48 | 42% | 0 s | 7 |
| `crashes` | 46,736 | 13 | 112 | 48% | 8 s | 9 |
| `pauses` | 72,219 | 20 | 76 | 55% | 0 s | 8 |
| `restarts` | 139,971 | 2 | 96 | 44% | 1 s | 15 |
| `power` | 38,705 | 4 | 70 | 57% | 11 s | 16 |
| `links` | 46,761 | 5 | 83 | 46% | 0 s | 11 |
| `store` | 61,046 | 7 | 99 | 49% | 0 s | 10 |
| `disks` | 50,381 | 13 | 99 | 51% | 1 s | 9 |
| `regions` | 35,355 | 7 | 70 | 52% | 0 s | 8 |
| `upgrade` | 26,183 | 1 | 58 | 61% | 0 s | 10 |

## Run 4: `607ca24c`

Each scenario ran once: 515,416 answers and 73 faults, in 15 minutes. None of the bugs that broke run 3 had been mended.
**No confirmed update was lost, reordered or forked, and no linearizable read was stale. Nine lines are broken, all by known bugs.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 140,432 |
| R1.b | a confirmed update keeps its place | held in 274,094 |
| R2.a | no two activations commit | held in 117,608 |
| R2.b | a single-instance call sees the latest confirmed state | held in 120,935 |
| R2.c | a single-instance call is answered within 2 s | **BROKEN** in 162 of 165,669 (`restarts`): L9 |
| R3.a | every copy rests on a prefix of one order | held in 191,360 |
| R3.b | the rest of a view is its region's tentative updates | **BROKEN** in 1 of 98,891 (`restarts`): M16 |
| R3.c | a view has all of its region's tentative updates | held in 67,787 |
| R3.d | it has them in submission order | held in 6,184 |
| R4 | visible in every region within 3 s (p99) | held in 138,844 |
| R5.a | tentative calls are served in a region that is cut off | held in 2,484 |
| R5.b | tentative calls are served while the region's store is away | **BROKEN** in 25 of 786 (`store`): M11 |
| R5.c | each tentative update gets a true verdict | held in 72,118 |
| R5.d | no tentative update is thrown away as "lost" | **BROKEN** in 34 of 71,938 (`crashes`, `pauses`, `restarts`): M15 |
| R6.a | faults cost no right answer | **BROKEN** in 1 of 1,293,196 (`restarts`): the view of R3.b |
| R6.b | service comes back after faults | held in 79,689 |
| R7 | an old or empty disk catches up first | held in 63,553 |
| R8 | no confirmed data is lost | held in 218,928 |
| R9 | confirmations keep their order, and queues drain | held in 65,696 |
| R10 | conflict storms do not slow bystanders | held in 1,414 |
| R11 | no second activation after a partition or a join | held in 52,031 |
| R12 | a rejected update is not applied | held in 10,627 |
| R13 | a refused or invalid attempt is not applied | held in 149,762 |
| R14 | a retry settles a doubt | held in 2,806 |
| R15 | a call is applied once for each id | held in 172,503 |
| R16 | a repeat gets the first outcome | held in 9,600 |
| R17 | a key is applied once, through whichever region | held in 77 |
| R18 | a key holds in the heir and the namesake | held in 256 |
| R19 | an update that throws leaves the state as it was | held in 854 |
| R20 | a version counts the updates applied | held in 296,793 |
| R21 | ifVersion holds | held in 3,441 |
| R22 | every other call is answered within 2 s | **BROKEN** in 890 of 278,906 (`restarts`): L9 |
| R23 | a wrong request is invalid | held in 535 |
| R24 | a receipt answers, and keeps its verdict | **BROKEN** in 5 of 61,838 (`pauses`): P-6 |
| R30 | a cut-off region serves its own actors | held in 249 |
| R31 | a socket's updates keep their order | held in 35,219 |
| R33 | views do not go back | held in 193,553 |
| R34 | a confirmed view is no older than its caller was told | held in 8,859 |
| R35 | the latest view is linearizable | held in 7,549 |
| R36 | a copy that is behind says so in staleMs | held in 1,358 |
| R37 | tentative calls are served in a region that is leaving | **BROKEN** in 209 of 344 (`regions`): M12 |
| R39 | a task makes each update once | held in 15,518 |
| R42 | only a confirmed update has effects | held in 8,403 |
| R43 | a letter gets exactly one turn | held in 6,378 |
| R44 | letters keep their order | held in 4,620 |
| R45 | a reminder fires once, and not early | **BROKEN** in 3 of 3,968 (`crashes`): E25 |
| R46 | no update is confirmed after a deletion | held in 2,088 |
| R52 | a watch shows only values that existed | held in 21,454 |
| R53 | a watch never goes back | held in 42,728 |
| R54 | a watch ends on the latest value | held in 90 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 98,214 |
| R60 | no call fails in a rolling upgrade | held in 8,837 |
| R61 | joins and leaves lose nothing | held in 76,008 |
| R62 | a full disk loses nothing | held in 63,553 |
| R69 | nothing confirmed depends on a clock | held in 77,030 |
| R71 | an upgrade that adds a field loses nothing | held in 42,964 |
| R85 | the commands work, and each node comes back | held in 10 |

The same lines as in run 1 were not exercised.
Excused: 180 updates were lost with a host that died while its store was stalled (R5.d), and 54 views went back after a stall and said that they were stale (R33).

- **R2.c and R22.** All 1,052 late answers came from three restarted nodes that shared one core, and the slowest took 3.7 s. Four in five came over a WebSocket. They begin 6 or 7 s after
  the first port opens, and end as the nodes turn ready. That span was 5.3 s in run 2, 12.0 s in run 3 and 6.3 s here, and the counts of 641, 3,410 and 1,052 rise with it.
  So run 3's count did not come again. But in runs 3 and 4 the first port opened 15 s after the start, against 9.5 s in run 2, which is not explained. The node that restarts alone was ready after about 6 s in all three.
- **R3.b and R6.a.** The case of run 3 again. A sequencer's region had been down for 27 s, and another region had 179 open updates. A socket there was told that update 12314 was confirmed as version 261.
  A read 4 ms later got version 254, with that update in place 256 and no `staleMs`. The next tentative read, 244 ms on, got version 274. That is M16's cause: the verdict is given before the rebase has replaced the view.
- **R5.b.** Every refusal was of an actor that is seldom used.
- **R5.d.** 32 updates were lost as their host was isolated, and two in a kill.
- **R24.** All five answers came from one isolated host, 3 to 4 s into its isolation and as that ended.
- **R45.** Three reminders of one actor, of 1 to 3 s, were set while `virginia-2`'s clock was an hour ahead, and would have been due only after it was put back. None rang. That is the second case of E25.
- **R60** held, in 8,837 calls. Nothing had been mended, so the one failure of run 3 is still not traced.

The check had 16 of 32 cores, and other work was kept off them. The recorder never stalled.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 31,256 | 1 | 48 | 32% | 0 s | 7 |
| `crashes` | 42,557 | 13 | 105 | 28% | 0 s | 8 |
| `pauses` | 69,370 | 20 | 76 | 31% | 0 s | 7 |
| `restarts` | 129,507 | 2 | 91 | 27% | 0 s | 8 |
| `power` | 33,856 | 4 | 62 | 38% | 5 s | 7 |
| `links` | 44,801 | 5 | 81 | 27% | 0 s | 8 |
| `store` | 56,074 | 7 | 93 | 27% | 0 s | 11 |
| `disks` | 46,452 | 13 | 95 | 29% | 0 s | 9 |
| `regions` | 38,572 | 7 | 74 | 46% | 0 s | 15 |
| `upgrade` | 22,971 | 1 | 51 | 38% | 0 s | 20 |

## Run 5: `8843670c`

The first run of the seven wider scenarios, and of no other. The nodes' code is that of run 4. It had 205,603 answers and 15 faults, in 12 minutes.
**No answer was wrong, no node ended, and the restores lost nothing that they may not. Five lines are broken, all about time or service. P-12 is new.**
Other work shared its 8 cores and kept them saturated, so it says little about time.

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 50,097 |
| R1.b | a confirmed update keeps its place | held in 98,212 |
| R2.a | no two activations commit | held in 36,794 |
| R2.b | a single-instance call sees the latest confirmed state | held in 37,858 |
| R2.c | a single-instance call is answered within 2 s | **BROKEN** in 10 of 47,849 (`runaway`): L9, on saturated cores |
| R3.a | every copy rests on a prefix of one order | held in 75,787 |
| R3.b | the rest of a view is its region's tentative updates | held in 38,759 |
| R3.c | a view has all of its region's tentative updates | held in 25,284 |
| R3.d | it has them in submission order | held in 3,797 |
| R4 | visible in every region within 3 s (p99) | held in 59,619 |
| R5.a | tentative calls are served in a region that is cut off | **BROKEN** in 86 of 2,979 (`runaway`, `large`): P-12 in `large`, and as R2.c in `runaway` |
| R5.c | each tentative update gets a true verdict | held in 26,876 |
| R5.d | no tentative update is thrown away as "lost" | held in 26,861 |
| R6.a | faults cost no right answer | held in 475,685 |
| R6.b | service comes back after faults | held in 60,863 |
| R8 | no confirmed data is lost | held in 81,863 |
| R9 | confirmations keep their order, and queues drain | held in 35,518 |
| R11 | no second activation after a partition or a join | held in 54,667 |
| R12 | a rejected update is not applied | held in 3,683 |
| R13 | a refused or invalid attempt is not applied | held in 51,362 |
| R14 | a retry settles a doubt | held in 621 |
| R15 | a call is applied once for each id | held in 55,107 |
| R16 | a repeat gets the first outcome | held in 5,046 |
| R19 | an update that throws leaves the state as it was | held in 399 |
| R20 | a version counts the updates applied | held in 108,143 |
| R21 | ifVersion holds | held in 864 |
| R22 | every other call is answered within 2 s | **BROKEN** in 24 of 108,728 (`runaway`): L9, on saturated cores |
| R23 | a wrong request is invalid | held in 264 |
| R24 | a receipt answers, and keeps its verdict | held in 30,681 |
| R27 | the largest keys, arguments, results and states work | held in 3,520 |
| R30 | a cut-off region serves its own actors | held in 166 |
| R31 | a socket's updates keep their order | held in 7,978 |
| R32 | a key that is sent again keeps its place | held in 9 |
| R33 | views do not go back | held in 75,498 |
| R34 | a confirmed view is no older than its caller was told | held in 4,276 |
| R35 | the latest view is linearizable | held in 3,797 |
| R36 | a copy that is behind says so in staleMs | held in 2,162 |
| R38 | a cut-off region's backlog does not fill its heaps | **BROKEN** in 63 of 3,835 (`large`): bystanders only; P-12 |
| R39 | a task makes each update once | held in 6,578 |
| R42 | only a confirmed update has effects | held in 5,787 |
| R43 | a letter gets exactly one turn | held in 4,890 |
| R44 | letters keep their order | held in 3,713 |
| R45 | a reminder fires once, and not early | held in 1,827 |
| R46 | no update is confirmed after a deletion | held in 808 |
| R52 | a watch shows only values that existed | held in 10,055 |
| R53 | a watch never goes back | held in 20,002 |
| R54 | a watch ends on the latest value | held in 54 |
| R56 | the Java client tells the truth, in time | held in 7,500 |
| R57 | the TypeScript client does too | held in 7,207 |
| R73 | a backup holds what was confirmed before it | held in 4,454 |
| R74 | a lost region's restore loses nothing else | held in 14,865 |
| R75 | a runaway run is stopped and undone | **BROKEN** in 99 of 4,991 (`runaway`): bystanders only; as R2.c |
| R76 | a ban is of its player alone, and uses no key | held in 156 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,580 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,613 |
| R85 | the commands work, and each node comes back | held in 7 |

Excused: 15 keys that a client repeated after a doubt were rejected as overtaken (R5.d).

- **R5.a and R38 in `large`.** 51 small updates of the steady load were refused, since large copies had filled their host's budget. That is [P-12](bugs/P-12-large-copies-keep-a-small-one-out.md).
- **R2.c, R22, R5.a and R75 in `runaway`.** A run's limit counts CPU time. With the cores 99% busy, the 0.4 s of one spin took 2.1 s, and its loop's other calls were late or refused meanwhile.
  It is filed with L9, which covers overloaded machines. Every bad run was undone. Only one of the three spins of the backlog was sent in time.

While the scenarios were being written, on the same code and cores, `runaway` held once and broke the same way once, and `clients` broke R3.b once by M16.
Three rules were changed after such a trial, and before this run. An update that overfills may be `invalid`. A client's repeat may be overtaken. And a piled-up queue has 30 s to drain:
the rejections of a 3 MB actor (as in D22), and 140 MB of arguments, had each taken over 10 s after healing.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `clients` | 41,777 | 7 | 74 | 97% | 73 s | 106 |
| `backup` | 21,801 | 1 | 87 | 95% | 78 s | 124 |
| `lost` | 33,959 | 1 | 85 | 91% | 68 s | 85 |
| `players` | 13,217 | 0 | 60 | 87% | 33 s | 61 |
| `runaway` | 19,260 | 1 | 75 | 95% | 66 s | 79 |
| `backlogs` | 41,956 | 3 | 81 | 88% | 52 s | 81 |
| `large` | 33,633 | 2 | 65 | 81% | 20 s | 82 |

## Run 6: `588ff4e5`

Each of the 17 scenarios ran once: 720,703 answers and 88 faults, in 11 minutes. Three lanes shared the machine.
**No confirmed update was lost, reordered or forked, and no linearizable read was stale. Ten lines are broken. P-13 and P-14 are new, and P-12, which was listed as fixed, is not.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 193,183 |
| R1.b | a confirmed update keeps its place | held in 377,748 |
| R2.a | no two activations commit | held in 154,674 |
| R2.b | a single-instance call sees the latest confirmed state | held in 159,245 |
| R2.c | a single-instance call is answered within 2 s | **BROKEN** in 133 of 219,513 (`restarts`): L9 |
| R3.a | every copy rests on a prefix of one order | held in 268,761 |
| R3.b | the rest of a view is its region's tentative updates | held in 137,272 |
| R3.c | a view has all of its region's tentative updates | **BROKEN** in 8 of 93,258 (`store`): K18 |
| R3.d | it has them in submission order | held in 9,043 |
| R4 | visible in every region within 3 s (p99) | held in 200,813 |
| R5.a | tentative calls are served in a region that is cut off | **BROKEN** in 66 of 7,845 (`large`): P-12 |
| R5.b | tentative calls are served while the region's store is away | **BROKEN** in 1 of 801 (`store`): P-14 |
| R5.c | each tentative update gets a true verdict | held in 101,044 |
| R5.d | no tentative update is thrown away as "lost" | held in 100,829 |
| R6.a | faults cost no right answer | **BROKEN** in 8 of 1,775,916 (`store`): the views of R3.c |
| R6.b | service comes back after faults | held in 135,003 |
| R7 | an old or empty disk catches up first | held in 68,663 |
| R8 | no confirmed data is lost | held in 305,444 |
| R9 | confirmations keep their order, and queues drain | **BROKEN** in 1 of 100,164 (`store`): K18 |
| R10 | conflict storms do not slow bystanders | held in 1,355 |
| R11 | no second activation after a partition or a join | held in 102,275 |
| R12 | a rejected update is not applied | held in 14,092 |
| R13 | a refused or invalid attempt is not applied | held in 208,024 |
| R14 | a retry settles a doubt | held in 2,988 |
| R15 | a call is applied once for each id | held in 233,188 |
| R16 | a repeat gets the first outcome | held in 14,778 |
| R17 | a key is applied once, through whichever region | held in 154 |
| R18 | a key holds in the heir and the namesake | held in 238 |
| R19 | an update that throws leaves the state as it was | held in 1,228 |
| R20 | a version counts the updates applied | held in 409,307 |
| R21 | ifVersion holds | held in 4,263 |
| R22 | every other call is answered within 2 s | **BROKEN** in 18 of 396,895 (`restarts`): L9 |
| R23 | a wrong request is invalid | held in 794 |
| R24 | a receipt answers, and keeps its verdict | held in 96,704 |
| R27 | the largest keys, arguments, results and states work | held in 2,378 |
| R30 | a cut-off region serves its own actors | held in 401 |
| R31 | a socket's updates keep their order | held in 41,295 |
| R32 | a key that is sent again keeps its place | held in 10 |
| R33 | views do not go back | held in 268,160 |
| R34 | a confirmed view is no older than its caller was told | held in 13,034 |
| R35 | the latest view is linearizable | held in 11,224 |
| R36 | a copy that is behind says so in staleMs | held in 3,437 |
| R37 | tentative calls are served in a region that is leaving | **BROKEN** in 112 of 393 (`regions`): M12 |
| R38 | a cut-off region's backlog does not fill its heaps | **BROKEN** in 62 of 5,053 (`large`): bystanders only; P-12 |
| R39 | a task makes each update once | held in 22,211 |
| R42 | only a confirmed update has effects | held in 14,160 |
| R43 | a letter gets exactly one turn | held in 11,217 |
| R44 | letters keep their order | held in 8,254 |
| R45 | a reminder fires once, and not early | held in 5,777 |
| R46 | no update is confirmed after a deletion | held in 2,800 |
| R52 | a watch shows only values that existed | held in 31,700 |
| R53 | a watch never goes back | held in 63,112 |
| R54 | a watch ends on the latest value | held in 144 |
| R56 | the Java client tells the truth, in time | held in 5,878 |
| R57 | the TypeScript client does too | held in 5,730 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 108,043 |
| R60 | no call fails in a rolling upgrade | **BROKEN** in 3 of 14,178 (`upgrade`): P-11 twice, and P-13 |
| R61 | joins and leaves lose nothing | held in 76,396 |
| R62 | a full disk loses nothing | held in 68,663 |
| R69 | nothing confirmed depends on a clock | held in 87,753 |
| R71 | an upgrade that adds a field loses nothing | held in 55,860 |
| R73 | a backup holds what was confirmed before it | held in 4,053 |
| R74 | a lost region's restore loses nothing else | held in 11,040 |
| R75 | a runaway run is stopped and undone | held in 4,476 |
| R76 | a ban is of its player alone, and uses no key | held in 197 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,334 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,637 |
| R85 | the commands work, and each node comes back | held in 17 |

Not exercised: R25, R26, R28, R29, R40, R41, R47, R48, R49, R50, R51, R55, R59, R63, R64, R65, R66, R67, R68, R70, R72, R78, R79, R84, R86.

Excused: 201 updates were lost with a host that died while its store was stalled, and 14 keys that a client repeated may have been overtaken (R5.d). 107 views went back after a stall and said that they were stale (R33).

- **R3.c, R6.a and R9** are all of one update, 5707 of `shared-0`, sent over HTTP with a key. It was answered as tentative while Virginia's store was stalled, and `virginia-2` was then killed inside a cut.
  Eight views lacked it. Its one inquiry in that time reached no node. It was sent again at 40.56 s, and confirmed as version 650, behind an update that had been confirmed as 648 at 40.36 s. That is [K18](bugs/K18-a-resent-update-changes-its-place.md).
- **R5.a and R38.** Small calls were refused for want of memory at all three nodes of the cut-off region, as in run 5. So the fix of [P-12](bugs/P-12-large-copies-keep-a-small-one-out.md) does not mend the case that showed it.
- **R5.b.** One read was refused after 1.40 s, as the stall began. Its actor had been used, so what is left of M11 does not explain it. It is [P-14](bugs/P-14-a-read-is-refused-as-a-store-stalls.md).
- **R60.** Three tasks failed after 1.4 to 1.5 s, and each retry was confirmed. Two asked for a move while their actor ran other tasks and a node restarted, which is P-11. The third asked for none, and is [P-13](bugs/P-13-a-task-is-in-doubt-as-a-node-stops.md).
- **R2.c and R22.** All 151 late answers came from two of the three restarted nodes that shared one core, and the slowest took 3.2 s. Run 4 had 1,052.
- **R37.** The refusals fell in the last seconds of the two leaves.
- R3.b, R5.d, R24, R45 and R75, which broke in run 4 or 5, held.

The lanes ran side by side on 11, 11 and 10 of 32 cores: `calm` to `store`, `disks` to `backup`, and `lost` to `large`. Their records were then judged together.
Some compiles and unit tests ran on the same cores. The recorder stalled for 0.4 s in `backup`, and 0.1 s in `players`.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 30,083 | 1 | 48 | 54% | 0 s | 23 |
| `crashes` | 49,342 | 13 | 88 | 67% | 0 s | 37 |
| `pauses` | 72,174 | 20 | 78 | 64% | 0 s | 49 |
| `restarts` | 128,474 | 2 | 94 | 50% | 0 s | 43 |
| `power` | 37,213 | 4 | 68 | 57% | 10 s | 30 |
| `links` | 45,395 | 5 | 80 | 41% | 0 s | 17 |
| `store` | 56,709 | 7 | 90 | 39% | 0 s | 12 |
| `disks` | 51,264 | 13 | 102 | 59% | 0 s | 31 |
| `regions` | 38,284 | 7 | 74 | 63% | 1 s | 46 |
| `upgrade` | 30,410 | 1 | 68 | 66% | 0 s | 48 |
| `clients` | 32,882 | 7 | 56 | 54% | 0 s | 39 |
| `backup` | 16,568 | 1 | 64 | 46% | 5 s | 30 |
| `lost` | 24,843 | 1 | 61 | 52% | 0 s | 26 |
| `players` | 13,105 | 0 | 55 | 58% | 0 s | 41 |
| `runaway` | 19,204 | 1 | 61 | 65% | 1 s | 49 |
| `backlogs` | 40,537 | 3 | 67 | 62% | 1 s | 46 |
| `large` | 34,216 | 2 | 62 | 58% | 2 s | 35 |

## Run 7: `5699c756`

Each of the 17 scenarios ran once: 729,250 answers and 88 faults, in 9 minutes. `calm` to `upgrade` were recorded and judged by the check as it was first written, with no change to it.
The seven wider scenarios, which it lacks, were run by `./tern promises`. The table is of all the records together; on the first ten, both judges gave the same result for every line.
**No confirmed update was lost, reordered or forked, and no linearizable read was stale. Five lines are broken, all about time or service, and all by known bugs. A test then showed that R28 is broken too: P-15.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 192,208 |
| R1.b | a confirmed update keeps its place | held in 375,861 |
| R2.a | no two activations commit | held in 152,972 |
| R2.b | a single-instance call sees the latest confirmed state | held in 157,453 |
| R2.c | a single-instance call is answered within 2 s | **BROKEN** in 37 of 219,468 (`restarts`): L9 |
| R3.a | every copy rests on a prefix of one order | held in 270,847 |
| R3.b | the rest of a view is its region's tentative updates | held in 138,451 |
| R3.c | a view has all of its region's tentative updates | held in 93,826 |
| R3.d | it has them in submission order | held in 9,207 |
| R4 | visible in every region within 3 s (p99) | held in 208,191 |
| R5.a | tentative calls are served in a region that is cut off | **BROKEN** in 76 of 7,673 (`large`): P-12 |
| R5.b | tentative calls are served while the region's store is away | held in 728 |
| R5.c | each tentative update gets a true verdict | held in 101,630 |
| R5.d | no tentative update is thrown away as "lost" | held in 101,476 |
| R6.a | faults cost no right answer | held in 1,774,409 |
| R6.b | service comes back after faults | held in 135,498 |
| R7 | an old or empty disk catches up first | held in 70,780 |
| R8 | no confirmed data is lost | held in 304,885 |
| R9 | confirmations keep their order, and queues drain | held in 99,996 |
| R10 | conflict storms do not slow bystanders | held in 1,346 |
| R11 | no second activation after a partition or a join | held in 99,151 |
| R12 | a rejected update is not applied | held in 14,160 |
| R13 | a refused or invalid attempt is not applied | held in 207,637 |
| R14 | a retry settles a doubt | held in 2,865 |
| R15 | a call is applied once for each id | held in 235,549 |
| R16 | a repeat gets the first outcome | held in 14,489 |
| R17 | a key is applied once, through whichever region | held in 155 |
| R18 | a key holds in the heir and the namesake | held in 232 |
| R19 | an update that throws leaves the state as it was | held in 1,310 |
| R20 | a version counts the updates applied | held in 409,592 |
| R21 | ifVersion holds | held in 4,359 |
| R22 | every other call is answered within 2 s | **BROKEN** in 3 of 399,017 (`restarts`): L9 |
| R23 | a wrong request is invalid | held in 787 |
| R24 | a receipt answers, and keeps its verdict | held in 97,425 |
| R27 | the largest keys, arguments, results and states work | held in 2,506 |
| R30 | a cut-off region serves its own actors | held in 416 |
| R31 | a socket's updates keep their order | held in 41,687 |
| R32 | a key that is sent again keeps its place | held in 9 |
| R33 | views do not go back | held in 270,329 |
| R34 | a confirmed view is no older than its caller was told | held in 13,183 |
| R35 | the latest view is linearizable | held in 11,252 |
| R36 | a copy that is behind says so in staleMs | held in 2,999 |
| R37 | tentative calls are served in a region that is leaving | **BROKEN** in 68 of 417 (`regions`): M12 |
| R38 | a cut-off region's backlog does not fill its heaps | **BROKEN** in 196 of 5,874 (`large`): bystanders only; P-12 |
| R39 | a task makes each update once | held in 22,395 |
| R42 | only a confirmed update has effects | held in 13,923 |
| R43 | a letter gets exactly one turn | held in 11,047 |
| R44 | letters keep their order | held in 8,219 |
| R45 | a reminder fires once, and not early | held in 5,729 |
| R46 | no update is confirmed after a deletion | held in 2,869 |
| R52 | a watch shows only values that existed | held in 32,307 |
| R53 | a watch never goes back | held in 64,326 |
| R54 | a watch ends on the latest value | held in 144 |
| R56 | the Java client tells the truth, in time | held in 5,926 |
| R57 | the TypeScript client does too | held in 6,059 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 108,690 |
| R60 | no call fails in a rolling upgrade | held in 14,294 |
| R61 | joins and leaves lose nothing | held in 75,159 |
| R62 | a full disk loses nothing | held in 70,780 |
| R69 | nothing confirmed depends on a clock | held in 83,826 |
| R71 | an upgrade that adds a field loses nothing | held in 55,698 |
| R73 | a backup holds what was confirmed before it | held in 4,028 |
| R74 | a lost region's restore loses nothing else | held in 10,244 |
| R75 | a runaway run is stopped and undone | held in 3,890 |
| R76 | a ban is of its player alone, and uses no key | held in 206 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,620 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,546 |
| R85 | the commands work, and each node comes back | held in 17 |

Not exercised: R25, R26, R28, R29, R40, R41, R47, R48, R49, R50, R51, R55, R59, R63, R64, R65, R66, R67, R68, R70, R72, R78, R79, R84, R86.

Excused: 134 updates were lost with a host that died while its store was stalled, and 20 keys that a client repeated may have been overtaken (R5.d). 84 views went back after a stall and said that they were stale (R33).

- **R2.c and R22.** All 40 late answers came from `oregon-3`, one of the three restarted nodes that shared a core, and were of calls sent within 0.2 s. 35 were refusals within 2.1 s, and five were `in_doubt`, the slowest after 2.5 s. That is [L9](bugs/L9-late-answers-at-a-restart-and-in-a-flood.md).
- **R5.a and R38.** Small calls were refused for want of memory from 0.4 s into the cut until about 6 s after it had healed. Most were of two busy boards, but tentative reads of seldom used actors were refused too.
  One small update was refused so in another region, before any fault. That is [P-12](bugs/P-12-large-copies-keep-a-small-one-out.md).
- **R37.** Frankfurt refused for 1.8 s near the end of a leave of 7.3 s, and Singapore for 3.1 s of a leave of 4.4 s. That is [M12](bugs/M12-a-leaving-region-refuses-updates.md).
- **R28** has no scenario, and the list marks it as weakened. A test found that a client which shuts down its sending side still loses responses. That had no page, and is now [P-15](bugs/P-15-a-half-closed-client-loses-responses.md).
- R3.c, R5.b, R6.a, R9 and R60, which broke in run 6, held. Nothing had been mended since: K18, P-13 and P-14 did not show this time.
- [P-11](bugs/P-11-a-move-runs-out-of-time-behind-tasks.md) showed, but broke no line. Six tasks that asked for a move were refused or in doubt after 1.4 to 1.5 s, each over 3 s after any fault had ended: three in `restarts`, and one each in `store`, `upgrade` and `clients`.

Three lanes ran side by side on 10, 9 and 9 of 32 cores. Compiles and single unit tests ran on the other four. The recorder stalled for 0.6 s in `backup`, and 0.1 s in `power` and `players`.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 30,119 | 1 | 48 | 50% | 0 s | 25 |
| `crashes` | 46,873 | 13 | 84 | 66% | 1 s | 35 |
| `pauses` | 71,531 | 20 | 77 | 58% | 0 s | 39 |
| `restarts` | 138,539 | 2 | 101 | 46% | 0 s | 40 |
| `power` | 40,281 | 4 | 73 | 67% | 17 s | 49 |
| `links` | 45,903 | 5 | 84 | 50% | 0 s | 40 |
| `store` | 57,679 | 7 | 96 | 47% | 1 s | 47 |
| `disks` | 53,340 | 13 | 105 | 61% | 0 s | 39 |
| `regions` | 37,884 | 7 | 75 | 64% | 1 s | 28 |
| `upgrade` | 30,399 | 1 | 64 | 74% | 1 s | 36 |
| `clients` | 33,869 | 7 | 59 | 57% | 0 s | 37 |
| `backup` | 17,045 | 1 | 65 | 59% | 6 s | 39 |
| `lost` | 22,512 | 1 | 62 | 48% | 0 s | 39 |
| `players` | 13,400 | 0 | 54 | 49% | 0 s | 39 |
| `runaway` | 17,679 | 1 | 57 | 48% | 1 s | 50 |
| `backlogs` | 36,082 | 3 | 61 | 57% | 1 s | 36 |
| `large` | 36,115 | 2 | 65 | 61% | 1 s | 28 |

## Run 8: `a0eee35b`

Each of the 17 scenarios ran once: 737,517 answers and 88 faults, in 9 minutes. `calm` to `upgrade` were recorded and judged by the check as it was first written, with no change to it.
The seven wider scenarios were run by `./tern promises`. The table is of all the records together; on the first ten, both judges gave the same result for every line.
**No confirmed update was lost, reordered or forked, and no linearizable read was stale. The five lines that broke in run 7 held. One line is broken, by a fault of the check that also left part of R83 untried: P-16.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 193,683 |
| R1.b | a confirmed update keeps its place | held in 378,681 |
| R2.a | no two activations commit | held in 155,258 |
| R2.b | a single-instance call sees the latest confirmed state | held in 159,763 |
| R2.c | a single-instance call is answered within 2 s | held in 221,795 |
| R3.a | every copy rests on a prefix of one order | held in 272,802 |
| R3.b | the rest of a view is its region's tentative updates | held in 140,033 |
| R3.c | a view has all of its region's tentative updates | held in 95,473 |
| R3.d | it has them in submission order | held in 9,758 |
| R4 | visible in every region within 3 s (p99) | held in 205,369 |
| R5.a | tentative calls are served in a region that is cut off | held in 7,863 |
| R5.b | tentative calls are served while the region's store is away | held in 837 |
| R5.c | each tentative update gets a true verdict | held in 101,132 |
| R5.d | no tentative update is thrown away as "lost" | held in 100,951 |
| R6.a | faults cost no right answer | held in 1,804,492 |
| R6.b | service comes back after faults | held in 134,378 |
| R7 | an old or empty disk catches up first | held in 74,204 |
| R8 | no confirmed data is lost | held in 305,933 |
| R9 | confirmations keep their order, and queues drain | held in 100,963 |
| R10 | conflict storms do not slow bystanders | held in 1,366 |
| R11 | no second activation after a partition or a join | held in 104,547 |
| R12 | a rejected update is not applied | held in 13,925 |
| R13 | a refused or invalid attempt is not applied | held in 208,188 |
| R14 | a retry settles a doubt | held in 3,569 |
| R15 | a call is applied once for each id | held in 235,547 |
| R16 | a repeat gets the first outcome | held in 14,774 |
| R17 | a key is applied once, through whichever region | held in 158 |
| R18 | a key holds in the heir and the namesake | held in 208 |
| R19 | an update that throws leaves the state as it was | held in 1,219 |
| R20 | a version counts the updates applied | held in 413,299 |
| R21 | ifVersion holds | held in 4,150 |
| R22 | every other call is answered within 2 s | held in 404,557 |
| R23 | a wrong request is invalid | held in 739 |
| R24 | a receipt answers, and keeps its verdict | held in 99,244 |
| R27 | the largest keys, arguments, results and states work | held in 2,628 |
| R30 | a cut-off region serves its own actors | held in 416 |
| R31 | a socket's updates keep their order | held in 41,371 |
| R32 | a key that is sent again keeps its place | held in 8 |
| R33 | views do not go back | held in 273,484 |
| R34 | a confirmed view is no older than its caller was told | held in 13,218 |
| R35 | the latest view is linearizable | held in 11,613 |
| R36 | a copy that is behind says so in staleMs | held in 3,524 |
| R37 | tentative calls are served in a region that is leaving | held in 380 |
| R38 | a cut-off region's backlog does not fill its heaps | held in 4,145. In `large` 0.34% of bystanders were not served |
| R39 | a task makes each update once | held in 22,718 |
| R42 | only a confirmed update has effects | held in 14,165 |
| R43 | a letter gets exactly one turn | held in 11,118 |
| R44 | letters keep their order | held in 8,269 |
| R45 | a reminder fires once, and not early | held in 5,965 |
| R46 | no update is confirmed after a deletion | held in 2,740 |
| R52 | a watch shows only values that existed | held in 32,852 |
| R53 | a watch never goes back | held in 65,416 |
| R54 | a watch ends on the latest value | held in 144 |
| R56 | the Java client tells the truth, in time | held in 5,795 |
| R57 | the TypeScript client does too | held in 5,653 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 113,184 |
| R60 | no call fails in a rolling upgrade | held in 11,915 |
| R61 | joins and leaves lose nothing | held in 75,922 |
| R62 | a full disk loses nothing | held in 74,204 |
| R69 | nothing confirmed depends on a clock | held in 91,137 |
| R71 | an upgrade that adds a field loses nothing | held in 50,194 |
| R73 | a backup holds what was confirmed before it | held in 3,886 |
| R74 | a lost region's restore loses nothing else | held in 12,035 |
| R75 | a runaway run is stopped and undone | held in 4,167 |
| R76 | a ban is of its player alone, and uses no key | held in 204 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,504 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,149, but its attacks on the wire were not made: P-16 |
| R85 | the commands work, and each node comes back | **BROKEN** in 1 of 18 (`players`): P-16, a fault of the check |

Not exercised: R25, R26, R28, R29, R40, R41, R47, R48, R49, R50, R51, R55, R59, R63, R64, R65, R66, R67, R68, R70, R72, R78, R79, R84, R86.

Excused: 165 updates were lost with a host that died while its store was stalled, and 16 keys that a client repeated may have been overtaken (R5.d). 97 views went back after a stall and said that they were stale (R33).

- **R85 and R83.** `641a37f2` raised the wire format to 5, but [the check's hostile player](../tests/promises/check/record/wider/wire.mjs) still offered 3 to 4, and the nodes rightly refused him. That is P-16.
  So no `Track` and no large watch was sent, and this run says nothing of X1, X7, X8 or X13. The rest of `players` ran. It was not run again.
- **R2.c, R22 and R37** held, but [L9](bugs/L9-late-answers-at-a-restart-and-in-a-flood.md) and [M12](bugs/M12-a-leaving-region-refuses-updates.md) are only partly fixed, so another run may break them. The slowest call in `restarts` took 1.8 s.
- **R38 and R6.b** held within their allowances. For 4 s after the cut in `large` had healed, 290 of 1,522 calls were refused or in doubt, and updates of Virginia's own actors took up to 1.5 s, against about 10 ms before.
  Virginia was taking in the backlog of large updates. The cores were about 90% busy, its loops lagged by up to 0.3 s, and it replaced connections between its own nodes as silent. The cause was not traced further.
- **R4.** 41 reads were late, and under 0.1% in any scenario.

Three lanes ran side by side, each on 8 of 32 cores. Other work was reading, and compiles and single unit tests at a low priority on other cores.
The recorder stalled for 1.3 s in `store`, 0.5 s in `backup`, and at most 0.3 s in any other.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 28,951 | 1 | 48 | 61% | 0 s | 34 |
| `crashes` | 51,303 | 13 | 94 | 72% | 9 s | 40 |
| `pauses` | 72,786 | 20 | 81 | 65% | 0 s | 45 |
| `restarts` | 134,657 | 2 | 97 | 52% | 0 s | 26 |
| `power` | 38,540 | 4 | 70 | 60% | 10 s | 45 |
| `links` | 46,634 | 5 | 85 | 49% | 0 s | 26 |
| `store` | 62,828 | 7 | 101 | 58% | 4 s | 35 |
| `disks` | 58,375 | 13 | 112 | 66% | 2 s | 46 |
| `regions` | 37,924 | 7 | 74 | 64% | 1 s | 44 |
| `upgrade` | 27,186 | 1 | 60 | 64% | 0 s | 42 |
| `clients` | 32,446 | 7 | 58 | 57% | 0 s | 32 |
| `backup` | 16,821 | 1 | 65 | 56% | 4 s | 36 |
| `lost` | 27,148 | 1 | 65 | 56% | 0 s | 48 |
| `players` | 12,471 | 0 | 52 | 45% | 0 s | 32 |
| `runaway` | 18,323 | 1 | 60 | 50% | 1 s | 43 |
| `backlogs` | 37,705 | 3 | 66 | 61% | 0 s | 45 |
| `large` | 33,419 | 2 | 60 | 62% | 5 s | 25 |

### A tester's own runs on `a0eee35b`

Another tester held runs of his own against the same list, with the faults behind the known bugs. 44 lines held, 22 broke, and 30 were not exercised. In five runs with random faults, and about 244,000 answers, no confirmed update was lost, doubled or reordered.

| broken lines | bug |
| --- | --- |
| R6.a, R13, R14, R39 | E110, E112 and E120, which were new |
| R24, R25 | M121, which was new |
| R1.a, R2.b, R7, R8 | K7 |
| R2.a, R74 | K10 |
| R2.c, R22 | L9 |
| R3.d | K18 |
| R5.a | M34 |
| R5.b | A region that has lost most of its nodes refuses its copies, which is the cost of M10. |
| R30, R66 | S74 |
| R37 | M12 |
| R43, R51 | E19 |

## Run 9: `ad49b2b5`

Each of the 17 scenarios ran once: 782,012 answers and 88 faults, in 10 minutes. `calm` to `upgrade` were recorded and judged by the check as it was first written, with no change to it.
The seven wider scenarios were run by `./tern promises`. The table is of all the records together; neither judge found a broken line in the first ten.
**No line is broken. The hostile player's attacks on the wire, which P-16 kept out of run 8, were made.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 204,987 |
| R1.b | a confirmed update keeps its place | held in 400,507 |
| R2.a | no two activations commit | held in 165,022 |
| R2.b | a single-instance call sees the latest confirmed state | held in 169,628 |
| R2.c | a single-instance call is answered within 2 s | held in 239,058 |
| R3.a | every copy rests on a prefix of one order | held in 287,015 |
| R3.b | the rest of a view is its region's tentative updates | held in 147,499 |
| R3.c | a view has all of its region's tentative updates | held in 100,197 |
| R3.d | it has them in submission order | held in 10,308 |
| R4 | visible in every region within 3 s (p99) | held in 217,098 |
| R5.a | tentative calls are served in a region that is cut off | held in 7,709 |
| R5.b | tentative calls are served while the region's store is away | held in 713 |
| R5.c | each tentative update gets a true verdict | held in 106,962 |
| R5.d | no tentative update is thrown away as "lost" | held in 106,786 |
| R6.a | faults cost no right answer | held in 1,910,602 |
| R6.b | service comes back after faults | held in 139,724 |
| R7 | an old or empty disk catches up first | held in 71,827 |
| R8 | no confirmed data is lost | held in 323,743 |
| R9 | confirmations keep their order, and queues drain | held in 107,490 |
| R10 | conflict storms do not slow bystanders | held in 1,427 |
| R11 | no second activation after a partition or a join | held in 107,466 |
| R12 | a rejected update is not applied | held in 14,873 |
| R13 | a refused or invalid attempt is not applied | held in 221,407 |
| R14 | a retry settles a doubt | held in 3,868 |
| R15 | a call is applied once for each id | held in 251,250 |
| R16 | a repeat gets the first outcome | held in 15,301 |
| R17 | a key is applied once, through whichever region | held in 158 |
| R18 | a key holds in the heir and the namesake | held in 216 |
| R19 | an update that throws leaves the state as it was | held in 1,343 |
| R20 | a version counts the updates applied | held in 435,439 |
| R21 | ifVersion holds | held in 4,557 |
| R22 | every other call is answered within 2 s | held in 427,784 |
| R23 | a wrong request is invalid | held in 905 |
| R24 | a receipt answers, and keeps its verdict | held in 104,721 |
| R27 | the largest keys, arguments, results and states work | held in 2,553 |
| R30 | a cut-off region serves its own actors | held in 424 |
| R31 | a socket's updates keep their order | held in 44,406 |
| R32 | a key that is sent again keeps its place | held in 10 |
| R33 | views do not go back | held in 288,180 |
| R34 | a confirmed view is no older than its caller was told | held in 14,216 |
| R35 | the latest view is linearizable | held in 12,284 |
| R36 | a copy that is behind says so in staleMs | held in 3,719 |
| R37 | tentative calls are served in a region that is leaving | held in 471 |
| R38 | a cut-off region's backlog does not fill its heaps | held in 4,952 |
| R39 | a task makes each update once | held in 23,768 |
| R42 | only a confirmed update has effects | held in 14,801 |
| R43 | a letter gets exactly one turn | held in 11,794 |
| R44 | letters keep their order | held in 8,855 |
| R45 | a reminder fires once, and not early | held in 5,995 |
| R46 | no update is confirmed after a deletion | held in 2,973 |
| R52 | a watch shows only values that existed | held in 34,076 |
| R53 | a watch never goes back | held in 67,864 |
| R54 | a watch ends on the latest value | held in 144 |
| R56 | the Java client tells the truth, in time | held in 5,965 |
| R57 | the TypeScript client does too | held in 5,785 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 113,427 |
| R60 | no call fails in a rolling upgrade | held in 14,073 |
| R61 | joins and leaves lose nothing | held in 88,069 |
| R62 | a full disk loses nothing | held in 71,827 |
| R69 | nothing confirmed depends on a clock | held in 90,958 |
| R71 | an upgrade that adds a field loses nothing | held in 56,016 |
| R73 | a backup holds what was confirmed before it | held in 4,205 |
| R74 | a lost region's restore loses nothing else | held in 11,295 |
| R75 | a runaway run is stopped and undone | held in 4,443 |
| R76 | a ban is of its player alone, and uses no key | held in 204 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,524 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,487 |
| R85 | the commands work, and each node comes back | held in 17 |

Not exercised: R25, R26, R28, R29, R40, R41, R47, R48, R49, R50, R51, R55, R59, R63, R64, R65, R66, R67, R68, R70, R72, R78, R79, R84, R86.

Excused: 153 updates were lost with a host that died while its store was stalled, and 23 keys that a client repeated may have been overtaken (R5.d). 78 views went back after a stall and said that they were stale (R33).

- **R4, R6.b and R38** held within their allowances. 19 reads were late, and at most 0.05% in any scenario. In `large`, 5 of 4,951 bystanders' calls were not served, and 1 of 10,957 calls after the faults.
- **R2.c, R22 and R37** held, but [L9](bugs/L9-late-answers-at-a-restart-and-in-a-flood.md) and [M12](bugs/M12-a-leaving-region-refuses-updates.md) are only partly fixed, so another run may break them.

Three lanes ran side by side, each on 8 of 32 cores. Other work was reading, and compiles and single unit tests at a low priority on other cores.
The recorder stalled for 2.3 s in `restarts`, 2.0 s in `pauses`, and at most 0.7 s in any other. That time is taken off the calls that were open then. With it, the slowest call in `restarts` took 1.9 s.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 29,756 | 1 | 49 | 50% | 0 s | 23 |
| `crashes` | 51,077 | 13 | 94 | 72% | 7 s | 30 |
| `pauses` | 77,096 | 20 | 82 | 70% | 2 s | 36 |
| `restarts` | 152,557 | 2 | 107 | 60% | 0 s | 45 |
| `power` | 41,296 | 4 | 75 | 65% | 11 s | 53 |
| `links` | 47,422 | 5 | 86 | 51% | 0 s | 24 |
| `store` | 63,033 | 7 | 103 | 59% | 1 s | 34 |
| `disks` | 55,168 | 13 | 107 | 62% | 1 s | 43 |
| `regions` | 44,685 | 7 | 87 | 72% | 9 s | 48 |
| `upgrade` | 30,643 | 1 | 67 | 72% | 0 s | 50 |
| `clients` | 34,163 | 7 | 59 | 56% | 0 s | 24 |
| `backup` | 21,764 | 1 | 77 | 60% | 7 s | 32 |
| `lost` | 25,391 | 1 | 64 | 53% | 0 s | 35 |
| `players` | 12,789 | 0 | 58 | 54% | 0 s | 45 |
| `runaway` | 19,393 | 1 | 60 | 59% | 1 s | 46 |
| `backlogs` | 40,923 | 3 | 72 | 67% | 2 s | 54 |
| `large` | 34,856 | 2 | 63 | 66% | 1 s | 39 |

## Run 10: `292f7b60`

Each of the 17 scenarios ran once: 859,100 answers and 88 faults, in 10 minutes. `calm` to `upgrade` were recorded and judged by the check as it was first written, with no change to it.
The seven wider scenarios were run by `./tern promises`. The table is of all the records together; neither judge found a broken line in the first ten.
**No line is broken.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 217,562 |
| R1.b | a confirmed update keeps its place | held in 424,307 |
| R2.a | no two activations commit | held in 172,941 |
| R2.b | a single-instance call sees the latest confirmed state | held in 177,971 |
| R2.c | a single-instance call is answered within 2 s | held in 259,858 |
| R3.a | every copy rests on a prefix of one order | held in 308,057 |
| R3.b | the rest of a view is its region's tentative updates | held in 160,060 |
| R3.c | a view has all of its region's tentative updates | held in 108,954 |
| R3.d | it has them in submission order | held in 12,097 |
| R4 | visible in every region within 3 s (p99) | held in 232,944 |
| R5.a | tentative calls are served in a region that is cut off | held in 7,106 |
| R5.b | tentative calls are served while the region's store is away | held in 874 |
| R5.c | each tentative update gets a true verdict | held in 113,609 |
| R5.d | no tentative update is thrown away as "lost" | held in 113,498 |
| R6.a | faults cost no right answer | held in 2,056,907 |
| R6.b | service comes back after faults | held in 141,711 |
| R7 | an old or empty disk catches up first | held in 83,347 |
| R8 | no confirmed data is lost | held in 343,871 |
| R9 | confirmations keep their order, and queues drain | held in 113,333 |
| R10 | conflict storms do not slow bystanders | held in 1,388 |
| R11 | no second activation after a partition or a join | held in 117,366 |
| R12 | a rejected update is not applied | held in 14,512 |
| R13 | a refused or invalid attempt is not applied | held in 237,238 |
| R14 | a retry settles a doubt | held in 5,332 |
| R15 | a call is applied once for each id | held in 272,903 |
| R16 | a repeat gets the first outcome | held in 16,392 |
| R17 | a key is applied once, through whichever region | held in 161 |
| R18 | a key holds in the heir and the namesake | held in 216 |
| R19 | an update that throws leaves the state as it was | held in 1,435 |
| R20 | a version counts the updates applied | held in 461,746 |
| R21 | ifVersion holds | held in 3,971 |
| R22 | every other call is answered within 2 s | held in 465,436 |
| R23 | a wrong request is invalid | held in 918 |
| R24 | a receipt answers, and keeps its verdict | held in 117,836 |
| R27 | the largest keys, arguments, results and states work | held in 2,570 |
| R30 | a cut-off region serves its own actors | held in 451 |
| R31 | a socket's updates keep their order | held in 46,362 |
| R32 | a key that is sent again keeps its place | held in 11 |
| R33 | views do not go back | held in 313,061 |
| R34 | a confirmed view is no older than its caller was told | held in 15,743 |
| R35 | the latest view is linearizable | held in 13,085 |
| R36 | a copy that is behind says so in staleMs | held in 4,323 |
| R37 | tentative calls are served in a region that is leaving | held in 418 |
| R38 | a cut-off region's backlog does not fill its heaps | held in 4,173 |
| R39 | a task makes each update once | held in 25,720 |
| R42 | only a confirmed update has effects | held in 16,193 |
| R43 | a letter gets exactly one turn | held in 12,700 |
| R44 | letters keep their order | held in 9,546 |
| R45 | a reminder fires once, and not early | held in 6,795 |
| R46 | no update is confirmed after a deletion | held in 3,531 |
| R52 | a watch shows only values that existed | held in 37,192 |
| R53 | a watch never goes back | held in 74,096 |
| R54 | a watch ends on the latest value | held in 144 |
| R56 | the Java client tells the truth, in time | held in 6,077 |
| R57 | the TypeScript client does too | held in 5,964 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 131,971 |
| R60 | no call fails in a rolling upgrade | held in 16,772 |
| R61 | joins and leaves lose nothing | held in 95,877 |
| R62 | a full disk loses nothing | held in 83,347 |
| R69 | nothing confirmed depends on a clock | held in 106,384 |
| R71 | an upgrade that adds a field loses nothing | held in 61,888 |
| R73 | a backup holds what was confirmed before it | held in 4,220 |
| R74 | a lost region's restore loses nothing else | held in 12,709 |
| R75 | a runaway run is stopped and undone | held in 4,712 |
| R76 | a ban is of its player alone, and uses no key | held in 200 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,469 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,574 |
| R85 | the commands work, and each node comes back | held in 17 |

Not exercised: R25, R26, R28, R29, R40, R41, R47, R48, R49, R50, R51, R55, R59, R63, R64, R65, R66, R67, R68, R70, R72, R78, R79, R84, R86.

Excused: `store`: accepted while the region's store was away, by a host that then died (103 times); `clients`: a client repeated a key that later updates may have overtaken (8 times); `store`: a view went back after a stall of its store, and said that it was stale (101 times).

- **Missed, within the allowances:** R4 in `restarts`, 2 of 32480; R4 in `power`, 11 of 15536; R4 in `store`, 3 of 15691; R4 in `disks`, 25 of 22533; R6.b in `large`, 1 of 10472; R38 in `large`, 31 of 4172.
- **R2.c and R22** held, but the recorder stalled far longer than in run 9, so a late answer could hide. L9 and M12 are only partly fixed.

Three lanes ran side by side, each on 8 of 32 cores. No other work was seen.
The recorder stalled for 9.4 s in `restarts`, 7.0 s in `crashes`, and at most 6.2 s in any other. That time is taken off the calls that were open then.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 25,201 | 1 | 51 | 71% | 3 s | 33 |
| `crashes` | 60,442 | 13 | 113 | 81% | 40 s | 50 |
| `pauses` | 79,964 | 20 | 87 | 77% | 5 s | 47 |
| `restarts` | 173,063 | 2 | 122 | 67% | 1 s | 56 |
| `power` | 48,599 | 4 | 88 | 74% | 28 s | 62 |
| `links` | 52,748 | 5 | 94 | 72% | 0 s | 40 |
| `store` | 70,821 | 7 | 115 | 71% | 13 s | 52 |
| `disks` | 64,759 | 13 | 124 | 73% | 11 s | 51 |
| `regions` | 48,716 | 7 | 93 | 81% | 26 s | 61 |
| `upgrade` | 33,882 | 1 | 72 | 77% | 0 s | 56 |
| `clients` | 38,042 | 7 | 67 | 75% | 6 s | 39 |
| `backup` | 23,376 | 1 | 83 | 68% | 17 s | 53 |
| `lost` | 28,678 | 1 | 72 | 62% | 1 s | 48 |
| `players` | 12,876 | 0 | 57 | 69% | 2 s | 54 |
| `runaway` | 20,928 | 1 | 69 | 67% | 3 s | 59 |
| `backlogs` | 43,521 | 3 | 76 | 76% | 9 s | 62 |
| `large` | 33,484 | 2 | 62 | 70% | 2 s | 38 |

## Run 11: `304b9290`

All 21 scenarios: 959,624 answers and 100 faults, in 30 minutes. `abandoned`, `alone`, `replaced` and `five` are new, and so are R87 to R97. No rule, limit or load of the others was changed.
**No answer was wrong, and nothing confirmed was lost. Five lines are broken, by calls that were refused or in doubt, or truly rejected as lost.**

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 242,089 |
| R1.b | a confirmed update keeps its place | held in 471,050 |
| R2.a | no two activations commit | held in 193,575 |
| R2.b | a single-instance call sees the latest confirmed state | held in 199,321 |
| R2.c | a single-instance call is answered within 2 s | held in 276,692 |
| R3.a | every copy rests on a prefix of one order | held in 343,440 |
| R3.b | the rest of a view is its region's tentative updates | held in 178,782 |
| R3.c | a view has all of its region's tentative updates | held in 122,476 |
| R3.d | it has them in submission order | held in 18,229 |
| R4 | visible in every region within 3 s (p99) | held in 259,097 |
| R5.a | tentative calls are served in a region that is cut off | **BROKEN** in 1 of 7,274 (runaway) |
| R5.b | tentative calls are served while the region's store is away | held in 709 |
| R5.c | each tentative update gets a true verdict | held in 126,418 |
| R5.d | no tentative update is thrown away as "lost" | **BROKEN** in 24 of 126,281 (pauses) |
| R6.a | faults cost no right answer | held in 2,226,491 |
| R6.b | service comes back after faults | **BROKEN** in 60 of 143,414 (disks) |
| R7 | an old or empty disk catches up first | held in 85,044 |
| R8 | no confirmed data is lost | held in 382,722 |
| R9 | confirmations keep their order, and queues drain | held in 123,461 |
| R10 | conflict storms do not slow bystanders | held in 1,431 |
| R11 | no second activation after a partition or a join | held in 136,943 |
| R12 | a rejected update is not applied | held in 15,961 |
| R13 | a refused or invalid attempt is not applied | held in 259,453 |
| R14 | a retry settles a doubt | held in 4,903 |
| R15 | a call is applied once for each id | held in 295,518 |
| R16 | a repeat gets the first outcome | held in 18,791 |
| R17 | a key is applied once, through whichever region | held in 224 |
| R18 | a key holds in the heir and the namesake | held in 211 |
| R19 | an update that throws leaves the state as it was | held in 1,619 |
| R20 | a version counts the updates applied | held in 503,612 |
| R21 | ifVersion holds | held in 4,084 |
| R22 | every other call is answered within 2 s | held in 527,707 |
| R23 | a wrong request is invalid | held in 1,049 |
| R24 | a receipt answers, and keeps its verdict | held in 140,822 |
| R27 | the largest keys, arguments, results and states work | held in 2,353 |
| R30 | a cut-off region serves its own actors | held in 418 |
| R31 | a socket's updates keep their order | held in 51,263 |
| R32 | a key that is sent again keeps its place | held in 3 |
| R33 | views do not go back | held in 349,109 |
| R34 | a confirmed view is no older than its caller was told | held in 17,280 |
| R35 | the latest view is linearizable | held in 14,743 |
| R36 | a copy that is behind says so in staleMs | held in 6,156 |
| R37 | tentative calls are served in a region that is leaving | held in 589 |
| R38 | a cut-off region's backlog does not fill its heaps | **BROKEN** in 57 of 4,248 (large) |
| R39 | a task makes each update once | held in 28,424 |
| R42 | only a confirmed update has effects | held in 18,251 |
| R43 | a letter gets exactly one turn | held in 14,215 |
| R44 | letters keep their order | held in 10,770 |
| R45 | a reminder fires once, and not early | held in 7,957 |
| R46 | no update is confirmed after a deletion | held in 3,646 |
| R52 | a watch shows only values that existed | held in 39,200 |
| R53 | a watch never goes back | held in 78,046 |
| R54 | a watch ends on the latest value | held in 177 |
| R56 | the Java client tells the truth, in time | held in 7,036 |
| R57 | the TypeScript client does too | held in 7,120 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 144,786 |
| R60 | no call fails in a rolling upgrade | **BROKEN** in 278 of 36,115 (upgrade) |
| R61 | joins and leaves lose nothing | held in 110,599 |
| R62 | a full disk loses nothing | held in 85,044 |
| R69 | nothing confirmed depends on a clock | held in 95,423 |
| R71 | an upgrade that adds a field loses nothing | held in 110,727 |
| R73 | a backup holds what was confirmed before it | held in 4,116 |
| R74 | a lost region's restore loses nothing else | held in 12,136 |
| R75 | a runaway run is stopped and undone | held in 4,358 |
| R76 | a ban is of its player alone, and uses no key | held in 203 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,428 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,768 |
| R85 | the commands work, and each node comes back | held in 21 |
| R87 | a task that has begun ends without its caller | held in 24 |
| R88 | a dated call is applied at most once | held in 40 |
| R89 | a replaced region cannot confirm, and its heir does | held in 281 |
| R90 | a failover asks no other region | held in 144 |
| R91 | a restarted region confirms while one of five is down | held in 48 |
| R92 | status never calls a group well that lacks a replica | held in 7 |

Not exercised: R25, R26, R28, R29, R40, R41, R47, R48, R49, R50, R51, R55, R59, R63, R64, R65, R66, R67, R68, R70, R72, R78, R79, R84, R86, R93, R94, R95, R96, R97.

Two clusters shared 8 cores for most of the run, which is half of what the check asks for. `runaway`, `backlogs` and `large` had them almost to themselves. The machine's other cores were busy.

- **R38**, in `large`: 1.34% of the bystanders were not served, where 1% is allowed and run 10 had 0.74%. The first examples say that the node is behind, just after the cut healed. The cause was not looked for.
- **R5.a**, in `runaway`: one sound update of a backlog that also holds a spinning one was refused, with "a run of this actor's code was just stopped; try again". The cause was not looked for.
- **R5.d**, in `pauses`, on saturated cores: the updates were accepted as their host was paused or isolated, and stores' loops lagged by over 100 ms. `pauses` was run once more with the cores to itself, and broke no line in 74,809 answers.
- **R6.b**, in `disks`, on saturated cores: all 60 calls came in the first 9 s, before any fault. It was not run again.
- **R60**, in `upgrade`, on saturated cores: calls timed out. It was not run again.

Excused: `store`: accepted while the region's store was away, by a host that then died (125 times); `clients`: a client repeated a key that later updates may have overtaken (12 times); `store`: a view went back after a stall of its store, and said that it was stale (258 times).

The new scenarios had three faults of their own, and the table counts the last run of each.
`abandoned` first repeated, after the read-back, tasks that had been refused, which broke R1.a and R39 falsely. `alone` first went by the exit code of `tern status`, which the load's failing updates keep at 3.
It then took only `TernReplicaMissing` for a sign of a missing replica, and broke R92 where the report said that the store had no leader, or that its region was out of reach. That record was judged again.

Apart from the check, one node was sent a key with a date and one without, and each again after a while. Up to 20 minutes both were told their first outcome.
From 21 minutes on the dated one was in doubt and was not applied again, while the other was a new call.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 25,008 | 1 | 50 | 93% | 47 s | 105 |
| `crashes` | 54,593 | 13 | 98 | 84% | 45 s | 112 |
| `pauses` | 86,870 | 20 | 95 | 94% | 92 s | 112 |
| `restarts` | 155,431 | 2 | 107 | 85% | 76 s | 104 |
| `power` | 53,884 | 4 | 98 | 87% | 68 s | 92 |
| `links` | 60,340 | 5 | 102 | 90% | 65 s | 127 |
| `store` | 89,357 | 7 | 135 | 92% | 111 s | 124 |
| `disks` | 69,140 | 13 | 126 | 86% | 71 s | 79 |
| `regions` | 55,738 | 7 | 105 | 94% | 91 s | 110 |
| `upgrade` | 62,441 | 1 | 131 | 94% | 114 s | 111 |
| `clients` | 40,794 | 7 | 70 | 91% | 57 s | 132 |
| `backup` | 17,418 | 1 | 70 | 71% | 18 s | 57 |
| `lost` | 26,864 | 1 | 67 | 62% | 0 s | 48 |
| `players` | 13,078 | 0 | 55 | 78% | 16 s | 75 |
| `runaway` | 19,159 | 1 | 63 | 70% | 13 s | 75 |
| `backlogs` | 39,431 | 3 | 70 | 70% | 0 s | 55 |
| `large` | 34,072 | 2 | 59 | 64% | 2 s | 45 |
| `abandoned` | 10,062 | 2 | 61 | 85% | 37 s | 77 |
| `alone` | 25,491 | 6 | 131 | 91% | 103 s | 124 |
| `replaced` | 12,264 | 2 | 97 | 86% | 67 s | 92 |
| `five` | 8,189 | 2 | 69 | 95% | 63 s | 131 |

## Run 12: `8cc97cd1`

All 21 scenarios, unchanged since run 11: 776,082 answers and 100 faults, in 9 minutes. They ran once, in four lanes of 8 cores each, with nothing else on the machine.
**No line is broken.** The same 30 lines as in run 11 were not exercised. No scenario's cores were saturated for over 11 s, and the recorder stalled for 0.5 s at most.

Nothing was changed on account of run 11's R38 and R5.a, whose causes are unknown, so they may break again.

## Run 13: `d9c84e94`

All 25 scenarios: 850,943 answers and 111 faults, in 10 minutes. They ran once, in four lanes of 8 cores each. Small builds and unit tests ran beside them, on the same cores.
**No answer was wrong, and nothing confirmed was lost. Four lines are broken, by calls that were refused or in doubt, or truly rejected as lost.**

The check has changed since run 12:

- `zone`, `away`, `detour` and `gone` are new, and so are R98 to R100.
- `links` cuts single links with `--no-detour`, and `players` creates the ledgers that it queries past its rate. Both then try what they did before.
- **R5.d is looser.** It excuses an update whose region lost two nodes within a second of its answer, since that answer no longer waits for a disk. By the old rule, `power` would break it once. The excuse has since been narrowed to a power cut.

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 217,220 |
| R1.b | a confirmed update keeps its place | held in 425,311 |
| R2.a | no two activations commit | held in 172,520 |
| R2.b | a single-instance call sees the latest confirmed state | held in 177,913 |
| R2.c | a single-instance call is answered within 2 s | held in 254,462 |
| R3.a | every copy rests on a prefix of one order | held in 312,787 |
| R3.b | the rest of a view is its region's tentative updates | held in 160,949 |
| R3.c | a view has all of its region's tentative updates | held in 109,147 |
| R3.d | it has them in submission order | held in 11,078 |
| R4 | visible in every region within 3 s (p99) | held in 233,563 |
| R5.a | tentative calls are served in a region that is cut off | **BROKEN** in 1 of 8,152 (runaway) |
| R5.b | tentative calls are served while the region's store is away | held in 784 |
| R5.c | each tentative update gets a true verdict | held in 112,758 |
| R5.d | no tentative update is thrown away as "lost" | **BROKEN** in 11 of 112,742 (pauses) |
| R6.a | faults cost no right answer | held in 2,046,168 |
| R6.b | service comes back after faults | held in 148,032 |
| R7 | an old or empty disk catches up first | held in 78,363 |
| R8 | no confirmed data is lost | held in 342,771 |
| R9 | confirmations keep their order, and queues drain | held in 113,319 |
| R10 | conflict storms do not slow bystanders | held in 1,374 |
| R11 | no second activation after a partition or a join | held in 121,834 |
| R12 | a rejected update is not applied | held in 15,380 |
| R13 | a refused or invalid attempt is not applied | held in 235,871 |
| R14 | a retry settles a doubt | held in 3,892 |
| R15 | a call is applied once for each id | held in 264,663 |
| R16 | a repeat gets the first outcome | held in 18,697 |
| R17 | a key is applied once, through whichever region | held in 228 |
| R18 | a key holds in the heir and the namesake | held in 240 |
| R19 | an update that throws leaves the state as it was | held in 1,471 |
| R20 | a version counts the updates applied | held in 471,453 |
| R21 | ifVersion holds | held in 5,056 |
| R22 | every other call is answered within 2 s | held in 465,822 |
| R23 | a wrong request is invalid | held in 953 |
| R24 | a receipt answers, and keeps its verdict | held in 116,004 |
| R27 | the largest keys, arguments, results and states work | held in 3,939 |
| R30 | a cut-off region serves its own actors | held in 521 |
| R31 | a socket's updates keep their order | held in 45,214 |
| R32 | a key that is sent again keeps its place | held in 11 |
| R33 | views do not go back | held in 313,824 |
| R34 | a confirmed view is no older than its caller was told | held in 15,563 |
| R35 | the latest view is linearizable | held in 13,607 |
| R36 | a copy that is behind says so in staleMs | held in 4,328 |
| R37 | tentative calls are served in a region that is leaving | **BROKEN** in 1 of 537 (regions) |
| R38 | a cut-off region's backlog does not fill its heaps | **BROKEN** in 72 of 5,643 (large) |
| R39 | a task makes each update once | held in 26,220 |
| R42 | only a confirmed update has effects | held in 16,312 |
| R43 | a letter gets exactly one turn | held in 12,793 |
| R44 | letters keep their order | held in 9,344 |
| R45 | a reminder fires once, and not early | held in 6,935 |
| R46 | no update is confirmed after a deletion | held in 3,382 |
| R52 | a watch shows only values that existed | held in 37,412 |
| R53 | a watch never goes back | held in 74,398 |
| R54 | a watch ends on the latest value | held in 213 |
| R56 | the Java client tells the truth, in time | held in 6,001 |
| R57 | the TypeScript client does too | held in 5,947 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 146,039 |
| R60 | no call fails in a rolling upgrade | held in 15,155 |
| R61 | joins and leaves lose nothing | held in 90,642 |
| R62 | a full disk loses nothing | held in 78,363 |
| R69 | nothing confirmed depends on a clock | held in 101,302 |
| R71 | an upgrade that adds a field loses nothing | held in 59,191 |
| R73 | a backup holds what was confirmed before it | held in 4,074 |
| R74 | a lost region's restore loses nothing else | held in 12,944 |
| R75 | a runaway run is stopped and undone | held in 4,434 |
| R76 | a ban is of its player alone, and uses no key | held in 211 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,358 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,643 |
| R85 | the commands work, and each node comes back | held in 25 |
| R87 | a task that has begun ends without its caller | held in 24 |
| R88 | a dated call is applied at most once | held in 40 |
| R89 | a replaced region cannot confirm, and its heir does | held in 396 |
| R90 | a failover asks no other region | held in 144 |
| R91 | a restarted region confirms while one of five is down | held in 48 |
| R92 | status never calls a group well that lacks a replica | held in 7 |
| R98 | a restart while a member is away stops no group | held in 64 |
| R99 | calls and claims go round one cut link | held in 288 |
| R100 | the command that status prints ends the wait | held in 24 |

Not exercised: R25, R26, R28, R29, R40, R41, R47, R48, R49, R50, R51, R55, R59, R63, R64, R65, R66, R67, R68, R70, R72, R78, R79, R84, R86, R93, R94, R95, R96, R97.

- **R5.d**, in `pauses`: a node came back from isolation, became the coordinator, and dropped both of its live neighbours. See [K440](bugs/K440-a-returning-node-drops-its-live-neighbours.md).
- **R38**, in `large`: 1.28% of the bystanders were not served, where 1% is allowed and run 11 had 1.34%. For some 7 s after the cut healed, the sequencers' region was behind, with collection pauses of over 100 ms, on saturated cores. No node ended.
- **R5.a**, in `runaway`: one update of a backlog that also holds spinning ones was refused, with "a run of this actor's code was just stopped; try again", as in run 11.
- **R37**, in `regions`: one keyed update of a seldom used actor was in doubt after 1.5 s, on saturated cores, as the heir's cut healed. Its repeat was confirmed. The cause was not traced.

Excused: `power`: two nodes of its region died together, just after it was accepted (once); `clients`: a client repeated a key that later updates may have overtaken (15 times); `store`: a view went back after a stall of its store, and said that it was stale (103 times).

In `zone`, a node took 22 s to stop while another had no power. No line limits that.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 30,205 | 1 | 48 | 76% | 6 s | 65 |
| `crashes` | 56,999 | 13 | 101 | 87% | 38 s | 68 |
| `pauses` | 77,287 | 20 | 85 | 83% | 25 s | 88 |
| `restarts` | 135,403 | 2 | 96 | 85% | 26 s | 70 |
| `power` | 43,174 | 4 | 81 | 89% | 40 s | 88 |
| `links` | 48,441 | 5 | 86 | 81% | 15 s | 88 |
| `store` | 64,181 | 7 | 104 | 85% | 27 s | 67 |
| `disks` | 61,405 | 13 | 115 | 85% | 34 s | 69 |
| `regions` | 46,474 | 7 | 89 | 84% | 31 s | 88 |
| `upgrade` | 32,237 | 1 | 68 | 76% | 0 s | 77 |
| `clients` | 33,858 | 7 | 58 | 70% | 1 s | 63 |
| `backup` | 17,541 | 1 | 65 | 81% | 20 s | 64 |
| `lost` | 29,061 | 1 | 71 | 88% | 28 s | 64 |
| `players` | 13,006 | 0 | 53 | 70% | 0 s | 65 |
| `runaway` | 19,409 | 1 | 62 | 81% | 5 s | 78 |
| `backlogs` | 40,219 | 3 | 69 | 77% | 7 s | 64 |
| `large` | 38,392 | 2 | 69 | 85% | 23 s | 74 |
| `abandoned` | 6,143 | 2 | 42 | 69% | 0 s | 54 |
| `alone` | 16,368 | 6 | 86 | 86% | 39 s | 74 |
| `replaced` | 11,445 | 2 | 88 | 75% | 2 s | 58 |
| `five` | 5,960 | 2 | 50 | 74% | 2 s | 64 |
| `zone` | 5,657 | 3 | 68 | 51% | 0 s | 44 |
| `away` | 6,028 | 3 | 67 | 49% | 0 s | 37 |
| `detour` | 7,563 | 3 | 93 | 48% | 0 s | 51 |
| `gone` | 4,487 | 2 | 48 | 44% | 0 s | 33 |

## Run 14: `25177b55`

All 29 scenarios: 922,751 answers and 119 faults, in 12 minutes. They ran once, in four lanes of 8 cores each. Builds and tests ran beside them for part of that time, on the same cores.
**No answer was wrong, and nothing confirmed was lost beyond what a promotion or a restore may take back. Two lines are broken, once each: by a refusal, and by a tentative update that was truly rejected as lost.**

The check has changed since run 13:

- `destroyed`, `spared`, `outlived` and `leased` are new, and so are R101 to R115.
- Every scenario also sends updates under numbered keys, and five follow the change feed.

| line | promise | result |
| --- | --- | --- |
| R1.a | a confirmed update is never lost | held in 228,308 |
| R1.b | a confirmed update keeps its place | held in 452,313 |
| R2.a | no two activations commit | held in 181,525 |
| R2.b | a single-instance call sees the latest confirmed state | held in 186,933 |
| R2.c | a single-instance call is answered within 2 s | held in 258,527 |
| R3.a | every copy rests on a prefix of one order | held in 309,224 |
| R3.b | the rest of a view is its region's tentative updates | held in 152,833 |
| R3.c | a view has all of its region's tentative updates | held in 103,725 |
| R3.d | it has them in submission order | held in 10,563 |
| R4 | visible in every region within 3 s (p99) | held in 240,367 |
| R5.a | tentative calls are served in a region that is cut off | **BROKEN** in 1 of 8,478 (runaway) |
| R5.b | tentative calls are served while the region's store is away | held in 711 |
| R5.c | each tentative update gets a true verdict | held in 118,179 |
| R5.d | no tentative update is thrown away as "lost" | **BROKEN** in 1 of 118,152 (restarts) |
| R6.a | faults cost no right answer | held in 2,108,090 |
| R6.b | service comes back after faults | held in 150,692 |
| R7 | an old or empty disk catches up first | held in 77,156 |
| R8 | no confirmed data is lost | held in 358,809 |
| R9 | confirmations keep their order, and queues drain | held in 118,839 |
| R10 | conflict storms do not slow bystanders | held in 1,360 |
| R11 | no second activation after a partition or a join | held in 128,586 |
| R12 | a rejected update is not applied | held in 16,214 |
| R13 | a refused or invalid attempt is not applied | held in 244,029 |
| R14 | a retry settles a doubt | held in 4,124 |
| R15 | a call is applied once for each id | held in 275,073 |
| R16 | a repeat gets the first outcome | held in 22,223 |
| R17 | a key is applied once, through whichever region | held in 228 |
| R18 | a key holds in the heir and the namesake | held in 208 |
| R19 | an update that throws leaves the state as it was | held in 1,419 |
| R20 | a version counts the updates applied | held in 481,307 |
| R21 | ifVersion holds | held in 4,698 |
| R22 | every other call is answered within 2 s | held in 454,754 |
| R23 | a wrong request is invalid | held in 910 |
| R24 | a receipt answers, and keeps its verdict | held in 111,765 |
| R27 | the largest keys, arguments, results and states work | held in 3,205 |
| R30 | a cut-off region serves its own actors | held in 510 |
| R31 | a socket's updates keep their order | held in 50,548 |
| R32 | a key that is sent again keeps its place | held in 9 |
| R33 | views do not go back | held in 298,139 |
| R34 | a confirmed view is no older than its caller was told | held in 14,715 |
| R35 | the latest view is linearizable | held in 12,893 |
| R36 | a copy that is behind says so in staleMs | held in 4,097 |
| R37 | tentative calls are served in a region that is leaving | held in 483 |
| R38 | a cut-off region's backlog does not fill its heaps | held in 4,562 |
| R39 | a task makes each update once | held in 24,639 |
| R42 | only a confirmed update has effects | held in 15,668 |
| R43 | a letter gets exactly one turn | held in 12,322 |
| R44 | letters keep their order | held in 8,937 |
| R45 | a reminder fires once, and not early | held in 6,613 |
| R46 | no update is confirmed after a deletion | held in 3,133 |
| R52 | a watch shows only values that existed | held in 38,920 |
| R53 | a watch never goes back | held in 77,414 |
| R54 | a watch ends on the latest value | held in 213 |
| R56 | the Java client tells the truth, in time | held in 6,061 |
| R57 | the TypeScript client does too | held in 5,913 |
| R58 | confirmed updates survive a lost disk and a power cut | held in 149,762 |
| R60 | no call fails in a rolling upgrade | held in 13,193 |
| R61 | joins and leaves lose nothing | held in 89,022 |
| R62 | a full disk loses nothing | held in 77,156 |
| R69 | nothing confirmed depends on a clock | held in 97,916 |
| R71 | an upgrade that adds a field loses nothing | held in 56,692 |
| R73 | a backup holds what was confirmed before it | held in 4,250 |
| R74 | a lost region's restore loses nothing else | held in 13,367 |
| R75 | a runaway run is stopped and undone | held in 4,471 |
| R76 | a ban is of its player alone, and uses no key | held in 206 |
| R77 | a caller is not given an exception's text | held in 2 |
| R80 | a stranger can do nothing | held in 1,476 |
| R81 | a player can do only what is allowed | held in 10 |
| R82 | an expired token stops working | held in 1 |
| R83 | a player's rate and memory are limited | held in 4,921 |
| R85 | the commands work, and each node comes back | held in 29 |
| R87 | a task that has begun ends without its caller | held in 24 |
| R88 | a dated call is applied at most once | held in 40 |
| R89 | a replaced region cannot confirm, and its heir does | held in 387 |
| R90 | a failover asks no other region | held in 144 |
| R91 | a restarted region confirms while one of five is down | held in 48 |
| R92 | status never calls a group well that lacks a replica | held in 7 |
| R98 | a restart while a member is away stops no group | held in 64 |
| R99 | calls and claims go round one cut link | held in 288 |
| R100 | the command that status prints ends the wait | held in 24 |
| R101 | a destroyed region loses under 0.5 s, and no marked update | held in 32,397 |
| R102 | a promotion tears no letter, task or trade, and takes no order back | held in 45,950 |
| R103 | a promoted region confirms within 60 s | held in 180 |
| R104 | a lost standby stops no local call, and others for 5 s | held in 16 |
| R105 | the old site never confirms beside its successor | held in 1,163 |
| R106 | refusals and verdicts stay true through a promotion | held in 10,376 |
| R107 | a repeated numbered key is applied once, with one outcome | held in 4,962 |
| R108 | the change feed gives each confirmed change, in order | held in 13,530 |

Not exercised: R25, R26, R28, R29, R40, R41, R47, R48, R49, R50, R51, R55, R59, R63, R64, R65, R66, R67, R68, R70, R72, R78, R79, R84, R86, R93, R94, R95, R96, R97, R109, R110, R111, R112, R113, R114, R115.

- **R5.a**, in `runaway`: one update was refused, with "a run of this actor's code was just stopped; try again", as in runs 11 and 13.
- **R5.d**, in `restarts`: one update was answered 11 ms after the killing of all three nodes of its region began, and was later rejected as lost. The documents except an update whose host and neighbour both die, but the check excuses only a power cut. It was not traced further.

Excused: `power`: two nodes of its region lost their power, just after it was accepted (11 times); `clients`: a client repeated a key that later updates may have overtaken (16 times); `store`: a view went back after a stall of its store, and said that it was stale (85 times).

No promotion lost a marked update, or tore a letter, trade or task.

| scenario | ordinary updates lost | the oldest was confirmed | marked updates, letters, trades and tasks under way in the last 0.5 s |
| --- | --- | --- | --- |
| `destroyed` | 3 | 26 ms before the kill | 31, 14, 6, 11 |
| `spared` | 11 | 38 ms before the kill | 31, 19, 4, 26 |
| `outlived` | 485 | after the cut was ordered | 35, 14, 10, 9 |
| `leased` | 479 | after the cut was ordered | 39, 12, 9, 12 |

Each had three regions and a light load. No scenario promotes one of five regions, loses a second region, or restarts an old site that is still cut off.

| scenario | answers | faults | seconds | its cores were busy | and saturated for | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `destroyed` | 13,803 | 1 | 44 | 80% | 4 s | 39 |
| `disks` | 58,017 | 13 | 109 | 81% | 14 s | 56 |
| `pauses` | 75,868 | 20 | 82 | 94% | 67 s | 65 |
| `large` | 36,373 | 2 | 62 | 99% | 62 s | 73 |
| `lost` | 30,896 | 1 | 71 | 99% | 70 s | 81 |
| `zone` | 6,231 | 3 | 72 | 85% | 41 s | 74 |
| `away` | 6,537 | 3 | 69 | 77% | 7 s | 58 |
| `spared` | 15,413 | 3 | 67 | 58% | 1 s | 40 |
| `store` | 65,551 | 7 | 101 | 68% | 7 s | 59 |
| `power` | 43,961 | 4 | 78 | 69% | 11 s | 66 |
| `runaway` | 19,432 | 1 | 58 | 58% | 1 s | 73 |
| `backup` | 18,573 | 1 | 66 | 84% | 23 s | 81 |
| `calm` | 30,607 | 1 | 48 | 72% | 4 s | 77 |
| `detour` | 8,666 | 3 | 93 | 72% | 15 s | 59 |
| `outlived` | 14,830 | 2 | 63 | 70% | 2 s | 41 |
| `restarts` | 141,854 | 2 | 99 | 69% | 10 s | 60 |
| `links` | 48,560 | 5 | 83 | 64% | 6 s | 66 |
| `upgrade` | 29,972 | 1 | 63 | 68% | 0 s | 73 |
| `clients` | 35,811 | 7 | 58 | 79% | 8 s | 82 |
| `players` | 13,984 | 0 | 54 | 75% | 6 s | 75 |
| `abandoned` | 6,809 | 2 | 41 | 75% | 3 s | 58 |
| `gone` | 4,748 | 2 | 48 | 70% | 1 s | 59 |
| `leased` | 22,360 | 2 | 81 | 68% | 6 s | 40 |
| `crashes` | 53,116 | 13 | 93 | 74% | 3 s | 61 |
| `regions` | 43,723 | 7 | 81 | 76% | 13 s | 67 |
| `alone` | 17,021 | 6 | 86 | 70% | 14 s | 74 |
| `backlogs` | 41,814 | 3 | 68 | 80% | 9 s | 81 |
| `replaced` | 12,043 | 2 | 88 | 71% | 1 s | 63 |
| `five` | 6,178 | 2 | 53 | 67% | 5 s | 58 |

### Earlier runs on `97afbf48`

While the check was being extended, `destroyed` and `outlived` ran twice, and `spared`, `leased`, `regions` and `crashes` once, on three saturated cores at `LOAD` 0.3 or 0.5.
None broke R101 to R108. Three other lines broke:

- **R14**, in `regions`: a numbered key stayed in doubt after its region had left. See [P-670](bugs/P-670-a-numbered-key-stays-in-doubt-after-a-leave.md). Run 14 did not meet it.
- **R5.a**, once in `regions`, and **R6.b**, in 3 of 79 calls of one `destroyed`. The first example of each was in doubt, with "this node is behind, and time ran out".

## Run 15: `6bdfa088`, in part

It was stopped after 22 scenarios, on four sets of eight cores: destroyed, disks, large, lost, pauses, zone, backup, calm, power, runaway, store, abandoned, clients, links, players, restarts, upgrade, alone, backlogs, crashes, regions, replaced. These lines broke:

```
R5.a tentative calls are served in a region that is cut off BROKEN in 1 of 2,103 (runaway). First: Board/public-far appendAndDo (update 5369) at oregon-3, 36.38 s: refused "a run of this actor's code was just stopped; try again"
R5.d no tentative update is thrown away as "lost" BROKEN in 1 of 34,518 (restarts). First: Board/flurry-oregon-2 append (update 11817) at oregon-3, 21.29 s: tentative v222, then Board/flurry-oregon-2 receipt (update 11817) at oregon-2, 65.17 s: rejected "the update was lost with its host, or overtaken by a later one of its client; submit it again under a new id"
R37 tentative calls are served in a region that is leaving BROKEN in 7 of 436 (regions). First: Board/shared-2 append (update 12709) at singapore-3, 61.20 s: refused "this region is leaving; call another"
```

No line checks that a trade is never seen in part, that a refusing link is gone round, or that a cut-off site with a standby refuses `tern vouch`.

## Run 16: `d332c5d1` and later, in part

The first with standbys on by default. It had 21 of the 30 scenarios, on seven cores that also ran builds and tests. Those of the first three rows ran two at a time, which saturated the cores. No line about lost data or a wrong answer broke.

| scenarios | result |
| --- | --- |
| `destroyed`, `lost`, `replaced`, `outlived`, `leased` | Clean. |
| `backup`, `spared`, `clients`, `regions` | R6.b, and in `regions` also R22 and R37. Most examples say "this node is behind". They have yet to be run alone. |
| `players`, `gone` | The first did not start in time. The second found no command in what `tern status` printed, of which it read only the end. It now reads all, and both were clean alone. |
| `crashes`, `links`, `pauses`, `power`, `runaway`, `disks`, `alone`, `away` | Clean. |
| `store` | R5.b, in 1 of 874 calls: [P-18](bugs/P-18-a-cold-read-waits-twice-as-a-store-stalls.md). It was clean after the fix. |
| `upgrade` | R60: 36 of 30,574 calls were in doubt. The cores were saturated for half of it. The examples are tasks, which take twice as long with standbys. [P-17](bugs/P-17-standbys-make-a-task-run-out-of-time.md) has two more runs, with and without them, and both broke R60. |

## Run 17: `4446bbe8`, in part

Twelve scenarios, four at a time on eight cores each. No line about lost data or a wrong answer broke. `pairs` has yet to run with standbys on.

| scenarios | result |
| --- | --- |
| `backup`, `spared`, `clients`, `five`, `zone`, `detour`, `restarts`, `calm`, `backlogs`, `abandoned` | Clean. |
| `large` | R4, R6.b, R9 and R38: [P-19](bugs/P-19-large-actors-are-seen-late.md). |
| `regions` | R9, in 1 of 6,705 verdicts: the same page. |

## Run 18: `ebe7ffed`

All 30 scenarios: 1,123,408 answers and 180 faults, in 18 minutes. They ran once, four at a time on eight cores each. Only the self-test, which passed, and small scripts that read the records were run beside them.
A scenario's cores were saturated for 89 of 3,135 s in all, and for 21 s in `power`. To save time, `pairs` ran in two parts, of 18 and 10 pairs, each on a new cluster. That was its first run here with standbys on.

**No line about lost data or a wrong answer broke.** Of the 126 lines, 87 held, 2 broke and 37 were not exercised.

| scenarios | result |
| --- | --- |
| `large` | R38, in 130 of 7,160 cases: 1.8% of the bystanders' calls failed, where 1% may. No node ended. Failures peaked 6 to 10 s after the cut healed, with the cores up to 94% busy, and the commonest reason was "this node is behind". That matches [P-19](bugs/P-19-large-actors-are-seen-late.md). The report's first example is of another kind: a numbered key that was repeated on purpose after its verdict, and was in doubt. |
| `upgrade` | R60, in 14 of 22,185 calls. All were tasks of three steps that were in doubt after 1.5 s, and the cores were never saturated. Two more such tasks fell outside the upgrade. That matches [P-17](bugs/P-17-standbys-make-a-task-run-out-of-time.md), though their steps were not traced. Three of the 14 asked for a move, as in [P-11](bugs/P-11-a-move-runs-out-of-time-behind-tasks.md). A retry confirmed 13, and the other had no key. |
| The other 28 | Clean. |

Promotions lost ordinary updates, as R101 allows: 7 in `destroyed` and 6 in `spared`, all from the last 33 ms. In `outlived` and `leased` they lost 489 and 585, which the old site confirmed after it was cut off.

## Run 19: `178e68d5`, in part

35 of the 46 scenarios, once each: 1,946,060 answers and 190 faults. `sleepers` and `lobby` were the first trials of those scenarios. The machine's load average was 80 to 260, and the cores of nearly every scenario were saturated throughout,
by other work and by planted bugs that were tried beside it. So the run tells of safety, and not of time. Not run: `calm`, `restarts`, `alone`, `five`, `zone`, `away`, `detour`, `gone`, `rot`, `postgres` and `pairs`.

**Tern lost no confirmed update and gave no wrong answer.** 76 lines held, 13 broke and 54 were not exercised.

| lines | where | whose fault |
| --- | --- | --- |
| R1.a in 1, and so R6.a, R8 and R58; R14 in 2 | `sleepers` | The check's. Repeats of calls that had never arrived began tasks of 12 s, and their actors were read back within 8 s. It now waits for those too. |
| R14 in 1 | `lost` | The check's. It judged a doubt that it had never retried, and now retries it. |
| R73 in 6, before its check was replaced | `backup` | The check's. Tasks and tentative updates now [go on after a restore](replaced-tests.md). |
| R5.d in 12 of 265,098 | `power`, `disks`, `clients` | Tern's, by its documented exceptions. One was answered while commits took over 100 ms, just before all power was cut. Eleven took 0.8 to 4.5 s to be answered, had no result, and were rejected as lost or overtaken. |
| R5.a in 1 | `lossy` | Tern's: [P-21](bugs/P-21-a-first-read-is-refused-beside-a-flapping-link.md). |
| R37 in 75 of 928 | `regions` | Tern's. The last phase of a leave lasted 9 s, and refused 73 of them: [M12](bugs/M12-a-leaving-region-refuses-updates.md). |
| R60 in 6 of 31,601 | `upgrade` | Tern's. Tasks were in doubt, as in [P-17](bugs/P-17-standbys-make-a-task-run-out-of-time.md). |
| R2.c in 66, R22 in 219, R4 in 196, R5.a in 7, R6.b in 9,191 | 13 scenarios | Starved cores, on which a node took up to a minute to start. Most failures say "this node is behind". They were not traced one by one. |

### Planted bugs

`./tern mutate` was given 78 of the 79 bugs that had been planted since `c06151e8`, on `683b66ec`. Their named tests caught 76. `task-work-logged-late` was stopped unfinished, and `task-unlogged-work-redone`, which names no test, was not tried. Nor were the 486 older ones.

**`guest-erasure-leaves-backlog` was missed.** `GuestSimulationTest` passes with it, and so did the seeds of 42 minutes on starved cores.

## Run 20: `2c5889a6`, given up

Eight clusters ran on 24 cores beside a whole test run, at a load average of up to 320, and the recorders stood still for half of the time. It was stopped after eight minutes, and was not judged.
`rot`, `turnover`, `failing` and `backup` had ended. In `backup` the restore took over the 150 s that the check gives a command, and in `regions` the link emulator did not answer in time. Three cores for each cluster are too few.

## Planted bugs on `9409714e`

Seven minutes were left for `./tern mutate`, on 28 cores. It took the bugs that name one unit test in the order of their names, and came as far as `S8`. **120 were caught by their tests,** the three newest among them.
Four earlier ones had no verdict when it was stopped, so their tests may have missed them: `C1-no-woven-checks`, `G221-sighting-saved-late`, `K10-survivors-not-bound` and `K224-lost-region-holds-no-keys`.
With the 76 above, 196 of the 568 have been seen caught, one was missed, and the other 371 have no verdict.
