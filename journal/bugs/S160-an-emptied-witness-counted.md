# S160. A witness with an empty disk counted towards most

**Showed** One node of three was down, and the other two confirmed an update. Both died with the primary, and one lost its disk. That one and the first started on a late standby, and confirmed old state. The disk that knew better was only switched off.

**Found by** A reader of the fix of [S130](S130-a-lone-node-spoke-for-the-database.md). The simulator showed it.

**Cause** Any answer counted, even from a node that no longer had the mark which it had saved.

**Fix** A witness that holds no mark of a shard counts only if the whole set has answered. It is given a mark only once the shard has heard from enough others since that witness started. So it catches up before it votes.

An old disk cannot be told from that of a node which was merely down, so it does count. An opening waits a second for all witnesses for that reason. The rest is [K7](K7-disks-that-go-back-together.md).

**Test** `WitnessSetTest.aWitnessWithAnEmptyDiskDoesNotSpeakForTheMarkThatItLost` failed before. `itCountsOnceItHasCaughtUp` empties all three in turn.

**Cost** With PostgreSQL, one witness of three that is away and another that is emptied stop confirmations, until the first is back or the region is given `tern vouch`.

**Attacked** On real processes, the case above confirmed nothing in the 18 s for which it was watched. One witness of three was also emptied during a rolling restart under load, and the region served on and lost nothing.

**Since then** `tern vouch` [has been removed](../remedies.md).
