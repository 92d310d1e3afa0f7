# E160. A task took a lost result for a failure, and refunded an applied update

**Fixed.** A task whose result an earlier release did not keep is refused any further step, and listed as stuck. Its code needs a value that exists nowhere, and to make the update again would apply it twice.

**Showed** A task repeated 40 keys with large results, and refunded any update that failed. It refunded four that had been applied, and was confirmed.

**Found by** a tester, on real processes.

**Cause** Since [M120](M120-large-repeats-got-no-verdict.md)'s fix such a repeat can be confirmed without its result. Its future then fails, and the task's code cannot tell that from a rejection.

**Fix** A task is not told of a confirmation that lacks a result which its method has. It stays in doubt, and says why.

**Test** `LargeRepeatsTest#aTaskIsNotToldThatARepeatWithoutAResultFailed`. Such repeats now get their results, so it stores their outcomes as earlier releases did.

**Cost** Such a task cannot be finished.

**Attacked on real processes** The first script passed twice, but no result went missing in it. With 40 results of 1.5 MB about half did, and tasks that called plainly, tentatively or with versions all stayed in doubt, said why, and refunded nothing. Updates and tasks that return nothing or null were not taken for lost results.

**Test** of that: `LargeRepeatsTest#suchATaskStaysListedAsStuck`.
