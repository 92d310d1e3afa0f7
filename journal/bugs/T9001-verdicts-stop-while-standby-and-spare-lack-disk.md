# T9001. Verdicts abroad stop while a region's standby and spare both lack disk

**Fixed,** but for the wait that [any two absent holders](../standby-succession.md#what-it-costs) cause. It comes of guests' giving way, which no release has. Before that, the guests filled the disk and the holder's own replicas failed.

**Showed** In [the second run at full size](../where-time-goes.md#the-second-run), frankfurt's standby in virginia had stopped taking data. At about 205 s its spare in oregon stopped too. Frankfurt's log then stayed unshipped for the 96 s that were left.
From then on no region got verdicts of the lobby that frankfurt orders, and 11.1 million tentative updates had none in time. Nobody inquired with their receipts.

**Cause** The bench's build marks a method `@Survives`, so the 30 s never applied: such a region waits until a successor is filled. But the keeper could not tell a holder that refuses from one that is well, since its hosts still answered.
So it named a successor only when the standby was ten minutes behind, by when the spare had kept ten minutes of log. It would also have kept a full spare or a full successor for ever.

Virginia held two standbys, of about 7 GB a node each, beside its own 5. A follower's copy of its leader's files can take as much again, and the reserve counted only the node's own store.

**Fix** Each answer of a holder says whether its disks are ample, tight or short. [The design's page](../standby-shipping.md#spreading-and-giving-way) has the rules.

**Test** `HolderRoomTest`, `GuestRoomTest`, the case `full` of `StandbyTest`, and the fault `HOLDERS_LACK_ROOM` of the standby seeds.
