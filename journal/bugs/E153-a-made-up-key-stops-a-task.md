# E153. A task that updates a key of a region which never joined stays half done

**Fixed.** A task that an older build logged with such an update refunds too.

**Showed** A task made a debit and credited `~9~bob`, in a cluster with no region 9. Every retry was in doubt, so its refund never ran. A letter to that key gets its `orElse`.

**Found by** a tester, on real processes.

**Cause** The update is refused for ever, and a task's code is never told of a refusal.

**Fix** The task asks the directory before it logs such an update, and is told that it was rejected if the region has not joined. No attempt has left by then, so none needs fencing.

**Test** `HalfDoneTaskTest#aTaskIsToldThatAKeyNamesNoRegion` failed before. The seeds' tasks do the same.

**Cost** The task's other updates wait for that answer, and so for the directory.

**Older logs** were thought to stay half done, but that did not reproduce. `OldTaskTest#oneThatLoggedAnUpdateForARegionThatNeverJoinedRefunds` puts such a log in the store, and passes: the retry refunds. So does `#soDoesOneThatLoggedItUnderAnOlderFormat`, which rewrites the log in two older formats. No log that an older release itself wrote was tried.
