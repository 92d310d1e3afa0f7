# M30. In a crowded host, a cold copy accepted an update after it had given up its subscription, and never took the verdict

The fix of [M4](M4-many-copies-fill-the-heap.md) brought this.

**Showed** A cut-off region took one update for each of 6,000 new actors. A minute and a half after healing, 2,902 still had no verdict.

**Cause** A crowded host lets a cold copy with an empty journal stop asking once its last call is a second old. That call could still be waiting, and was then accepted.
A copy without a subscription ignores pushes, and only another call began one.

**Fix** A copy that has anything in its journal begins a subscription if it has none.

**Test** `CopyMemoryTest#coldCopiesThatWere*`. It failed before, and does without this fix even with that of [M35](M35-held-calls-wait-for-the-chores.md).

**Cost** None but the requests that were missing.

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [M4](M4-many-copies-fill-the-heap.md).
