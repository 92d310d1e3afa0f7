# R3103. A restore set aside reminders that could not have fired

**Fixed.** No release had it.

**Found by** A test of recent fixes from outside.

**Showed** A restored letter's turn set a reminder for 30 days on. It became a dead letter at once, and a retry fired it early.

**Cause** A fix of S181 took any delay to have passed.

**Fix** Only what such a turn sends at once is set aside.

**Cost** A reminder of such a turn may fire twice, as in `77c1a9ed`. That is part of S181.

**Test** `DoubtfulEffectsTest#soDoesOneThatARestoredLetterSets` fails with that fix put back.
