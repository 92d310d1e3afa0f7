# X14. Each Track saved a copy's whole header at once

**Showed.** With 60,000 accounts, a player's 55 tracks a second had the header saved 58 times a second, and others' logins took 100 ms.

**Cause.** A verdict of *lost* must be stored before it is told, so tracks and inquiries saved at once, and skipped the pause after a large header.

**Fix.** They wait for the next ordinary save, and until then the copy tells no verdict, not to a repeat of the update either (`CopyCheckpointer.beforeTelling`). By reading, a repeat of an
overtaken update could be told its rejection before that was saved. It now waits in the same way. [M5](M5-players-use-up-accounts.md) keeps one player from opening so many accounts.

**Test.** `RogueTracksTest.tracksDoNotHaveALargeHeaderSavedEachTime`, which fails without the fix. `aLossIsToldOnlyOnceItIsSavedThoughTheSavePauses` guards what the old saves ensured.
The first case opened its accounts by tracks of floors, which no longer open any. Rerun as it was, it fails, because a small header is saved 31 times a second.
With the accounts opened by tracks of lost updates, the header is saved twice a second, and 400 of 400 logins are confirmed, at a median of 7 ms.

**Cost.** A verdict of *lost* on a large or busy copy comes up to 300 ms later.

**Attacked.** The changed first case is fair: a floor can no longer open an account, so its old setup left the header small. Rerun, it gave 2 saves a second. But the player's 257th client is now refused, which eases it. So it was also run with 200 clients and a new lost update each time: 3 saves a second, and 400 of 400 logins at a median of 5 ms. By reading, no way of telling a verdict passes the hold. Nothing found.

**Found by** The reviewers of `675720e5`.
