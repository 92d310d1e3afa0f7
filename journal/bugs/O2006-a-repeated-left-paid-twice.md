# O2006. A `left` that a restore ran again paid twice, by a later deletion

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** The last player's `left` called `deleteAfter`, and `@OnDelete` paid the winner. After a restore, he was paid again.

**Cause** That of [O2001](O2001-a-redone-trade-fired-its-reminder-twice.md).

**Fix** The same. A lease that a restore finds overdue keeps the time at which it ran out. After `restore-actor` that time is not known, so every delay counts as passed.

**Test** `RepeatedUpdatesTest#norDoesTheEndOfAPresence`.
