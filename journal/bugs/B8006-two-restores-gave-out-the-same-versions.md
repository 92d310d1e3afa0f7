# B8006. Two restores of one backup gave out the same versions

**Fixed.**

**Found by** A suspicion from [B8004](B8004-floors-run-ahead-of-the-clock.md), and a scripted test.

**Showed** A cluster is restored, and backed up at once. That backup is restored twice, two minutes apart. The first update in each got version 1800000662000003.
An older backup that was restored between them got a lower one.

**Cause** The floor rose by 268 s from the last floor, which was itself 268 s ahead of the clock. For some minutes it therefore hung on the backup, and not on the time.
A backup of an old format has no floor, and goes by the clock alone, as the older one did.

**Fix** The floor is the time plus 268 s, and only 4 s above the last. If the last is over a minute ahead of that, some clock is wrong: it then rises by 268 s and a part of the time, so that two restores still differ.

**Limit** Restores that know nothing of each other have only the clock to order them.

**Test** `RestoredFloorTest`.
