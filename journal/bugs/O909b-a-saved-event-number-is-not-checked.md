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
| Never use a number twice | The log would have to learn of each restore, alike at every copy. This is the one left to try. It would lose no event, though it would not say that some were taken back. |

**Test** `SavedEventNumberTest` is expected to fail.
