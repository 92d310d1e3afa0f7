# O909b. An event's number that a program has saved is not checked after a restore

**Open.** It is what the fix of O909 left.

**Found by** A reading of that fix.

**Showed** A program is given events 1 to 3, saves the 3, and stops. The log goes back to event 1, and three new ones follow. A follower that starts from the saved 3 is given only the last of them, and no error.

**Cause** A running follower knows its last event by a stamp. A saved number has none.

**Why a number cannot be checked** A program that saved 3 before the restore and one that saved 3 after it make the very same call. The first must be told, and the second must go on.

| option | why not |
| --- | --- |
| End a follower whose number is beyond the log | It misses the case above, and would end one that has only come to a region whose copy is behind. |
| Give the listener a cursor to save | It is a new call in three clients, and mends no program that saves numbers. |
| End a follower that has no stamp to check | Tried. The marked case passes, and so ends every program that resumes from a saved number, which is what the number is for. `EventFollowerTest#soDoesOneThatStartsFromASavedNumber` now forbids it. |
| Never use a number twice | Not built. After a lost region or a promotion, the highest number is lost with the state, so numbers would have to leap by era. The log would have to store where they leap, and learn of it alike at every copy, which changes what actors store. Each follower would take the leap for missed events, and none would be told that some were taken back. |

**Test** `SavedEventNumberTest` is expected to fail.
