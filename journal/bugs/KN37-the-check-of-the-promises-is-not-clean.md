# KN37. The check of the promises breaks a few lines in most runs

**Open.**

**Found by** That check.

**Showed** No whole run has been clean since run 12. [Run 18](../promise-runs.md) had all 30 scenarios, and broke two lines of service: R38 in `large`, and R60 in `upgrade`. No line about lost data or a wrong answer broke.
[The last run](../../tests/promises/RESULTS.md) had all 46, and broke R5.b and R60. R38 held.

**Left to try** Mend [P-22](P-22-reads-are-refused-as-a-store-stalls-after-a-restart.md) and [P-17](P-17-standbys-make-a-task-run-out-of-time.md).

**Test** `./tern promises`.
