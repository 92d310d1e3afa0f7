# KN1. Standbys were off by default, so a destroyed region went back to its last backup

**Fixed.** This is WD1 too.

**Found by** A reading of the project's own records.

**Showed** A destroyed region's actors went back to the last backup, and gold that they had given away existed twice. A trial lost 222 of 301 confirmed updates. No alert said that a region had no standby.

**Cause** Standbys cost more CPU than had been allowed for, so they had been left off.

**Fix** A cluster that three regions found has them from its start. In any other, `StandbyDefault` turns them on once there are three regions, nobody has chosen, and every node has said that it has the disk and the memory.
Without room, `tern status` is not well until the operator chooses. `tern standby off` and `standby.at_founding = false` are recorded in the topology as a choice, and regions that join inherit it. `TernStandbyOff` and `TernBackupOld` are the alerts.

To turn them on as the third region joins would have been simpler, but two large regions might then fill each other's disks. Memory is judged by budgets, since most of it is free just after an upgrade.

They cost [25 to 36% more CPU](../standby-shipping.md#what-it-costs) and twice the disk, and [a verdict or a move from abroad takes longer](../standby.md#what-the-gate-costs).
A region that restarts while it reaches neither standby nor spare [takes no operator's word](WD6-an-operators-word-could-fork-a-promoted-region.md).

**Test** `StandbyDefaultIT` and `ClusterRoomTest`. Every other test with three real regions now runs with standbys.
