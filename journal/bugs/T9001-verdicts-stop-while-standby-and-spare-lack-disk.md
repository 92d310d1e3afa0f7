# T9001. Verdicts abroad stop while a region's standby and spare both lack disk

**Partly fixed.** A build with a marked method still waits while both lack disk and no region is free to succeed them, as for [any two absent holders](../standby-succession.md#what-it-costs). More disk ends that, and so does `tern standby off`.
In [the fourth run](../where-time-goes.md#the-fourth-run) every verdict came, but only because the holders were given up, which [could lose marked updates](R9501-giving-up-full-holders-dropped-marked-updates.md). It comes of guests' giving way, which no release has. Before that, the guests filled the disk and the holder's own replicas failed.

**Showed** In [the second run at full size](../where-time-goes.md#the-second-run), frankfurt's standby in virginia had stopped taking data. At about 205 s its spare in oregon stopped too. Frankfurt's log then stayed unshipped for the 96 s that were left.
From then on no region got verdicts of the lobby that frankfurt orders, and 11.1 million tentative updates had none in time. Nobody inquired with their receipts.

**Cause** The bench's build marks a method `@Survives`, so the 30 s never applied: such a region waits until a successor is filled. But the keeper could not tell a holder that refuses from one that is well, since its hosts still answered.
So it named a successor only when the standby was ten minutes behind, by when the spare had kept ten minutes of log. It would also have kept a full spare or a full successor for ever.

Virginia held two standbys, of about 7 GB a node each, beside its own 5. A follower's copy of its leader's files can take as much again, and the reserve counted only the node's own store.

**Fix** Each answer of a holder says whether its disks are ample, tight or short. [The design's page](../standby-shipping.md#spreading-and-giving-way) has the rules.

**The first fix made it worse.** In a third run at full size it changed holders 70 times in 14 minutes. Successors were filled in regions that had a copy already, whose disks then stopped that one. Two regions' gates stayed shut for good.
After the final power cut those gates held their answers as witnesses, so no region served again. Three things changed.

- Holders that lack disk are given up. That costs the promotion, until there is room. The standby keeps its copy. At first this was done whatever was marked, and now only if nothing is.
- Once a holder is tight, a new copy goes only to a region that has none.
- A successor that was named in a silence takes over only if the standby is still silent or 3 s behind. It had been half a second, which any load exceeds.

Since then, [a witness's answer passes a gate that is shut](N14-full-holders-stopped-other-regions-restarts.md), and [standbys are placed by bytes](N17-standbys-were-placed-by-count.md).

**Test** `HolderRoomTest`, `GuestRoomTest`, the case `full` of `StandbyTest`, and the fault `HOLDERS_LACK_ROOM` of the standby seeds.
