# E152. A task that catches two failures side by side does not go on

**Showed** A task made a debit, asked two banks at once, and caught both their exceptions in order to refund. Every retry was in doubt, and the debit stood. Asked in turn, the same banks led to the refund.

**Found by** a tester, on real processes.

**Cause** When the code makes its next update, only the last failure that it was told is known to be caught. To log one that is not would doom every retry, so `Task.advance` ends the run.

**Fix** Not tried. The answer, *in doubt*, is true. A lead: count a failure as final once two runs have met it. Until then, catch the exception within the work, and return a value.

**Test** `HalfDoneTaskTest#aTaskGoesOnFromTwoFailuresThatItCaughtSideBySide` is expected to fail.
