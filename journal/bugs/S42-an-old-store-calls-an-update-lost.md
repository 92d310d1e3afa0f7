# S42. A region that had restarted on an old store called a confirmed update lost

**Showed** An update of a shared actor was confirmed. Its region restarted on a copy from before it, while cut off, and answered the receipt with "lost; submit it again under a new id". That would apply it twice.

**Cause** Calls and verdicts waited for [another region's word](../witnesses.md), but a receipt with no trace in the store did not.

**Fix** Such a receipt is refused until the shard is vouched for. Those that the store knows of are answered as before.

**Test** `StoreGoesBackTest.aReceiptThatAnOldStoreLacksIsNotCalledLost`, which failed without it.

**Cost** After a restart in a partition, an update that really was lost is called so only once another region is heard, or `tern vouch` is given.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [K7](K7-disks-that-go-back-together.md).

**Since then** `tern vouch` [has been removed](../remedies.md).
