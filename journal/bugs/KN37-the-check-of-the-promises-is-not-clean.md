# KN37. The check of the promises breaks a few lines in most runs

**Open.**

**Found by** That check.

**Showed** No whole run has been clean since run 12. [Run 18](../promise-runs.md) had all 30 scenarios, and broke two lines of service: R38 in `large`, and R60 in `upgrade`. No line about lost data or a wrong answer broke.

**Left to try** Mend [P-19](P-19-large-actors-are-seen-late.md) and [P-17](P-17-standbys-make-a-task-run-out-of-time.md).

**Test** `./tern promises`.
