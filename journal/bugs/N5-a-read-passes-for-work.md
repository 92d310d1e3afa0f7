# N5. A run that diverged told its work the answer of a read

**Fixed.**

**Found by** Reading [E9501](E9501-a-run-that-diverged-did-logged-work-again.md)'s fix. `WorkMarksTest` then showed it in today's logs too.

**Showed** A build put work where a task had slept. The work was told the clock's answer as a null result, and what was chained to it ran, before the run was found to diverge. In a log of disk format 7 or older, a read in doubt had the work done.

**Cause** A read is asked and answered within one step, so its answer is told before that step's calls are compared. The replay guessed from an answer's form whether it was work's.

**Fix** In every format, work starts only once a step has it. So any answer but a timeout, for work that no earlier step has, shows that the run diverges. So does a result for such an update, which later seeds found listed as unreadable. The guess is gone.

**Cost** None.

**Test** `WorkAcrossBuildsTest#workInThePlaceOfAReadIsNotToldItsAnswerEvenForAMoment`. No test has an old log with a read in doubt, which meets the same line.
