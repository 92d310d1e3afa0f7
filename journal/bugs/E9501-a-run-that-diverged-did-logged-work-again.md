# E9501. A run that made other calls did logged work again

**Fixed.**

**Showed** Seed 66 of `LeaseTest` broke `TaskRunsOnce`: a task's blocking work was done twice more after its ending had been logged. The task was not deterministic, and was rightly left in doubt.

**Cause** A replay tells the code a step's answers before it compares that step's calls. The later run made one call more, so its work took the number of a call that had been rejected.
A rejection is no ending that today's log holds of work, so it passed for one of an older format, whose work is done again.

**Fix** Only what an older format could have logged of work has it done again: an answer with no result's mark, that is in doubt or confirmed at version 0. Any other shows that the run has diverged.

**Test** `TaskReplayTest#norDoesItDoWorkThatHasTakenThePlaceOfARejectedRead`, in which the work was done 11 times without the fix.

**Changed check** `SimulationTest` asked that some seed have work done again. Its seeds have no logs of older formats, so by reading they reached that only through this bug. It is now among the branches that they need not reach.

**Later** Formats up to 7 had no marks, so a read in doubt could still pass for work. [N5](N5-a-read-passes-for-work.md) put a rule for all formats in this fix's place.

**Found by** A whole run of the tests.
