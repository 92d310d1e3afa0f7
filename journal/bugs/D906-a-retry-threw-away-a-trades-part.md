# D906. A retry threw away a trade's missing part

**Fixed.**

**Found by** a test of trades and restores from outside.

**Showed** A restore left a payer's part as a dead letter. It was retried before the payer had enough gold. It was then neither applied nor listed, and `tern status` was well.

**Cause** A retry sent an ordinary letter, and one of those with no `orElse` is only logged if it is rejected.

**Fix** The retry of a `restored` letter to the actor itself is marked as owed, and becomes a dead letter again if it is rejected. The mark is set at the retry, so it covers the parts that an earlier release has left.
Those look just like overdue reminders, which are therefore kept too. To run the part within the operator's order would need no mark, but thousands of parts do not fit one turn.

It costs one flag of a stored letter, in disk format 7.

**Test** `RestoredTradesTest#suchAPartStaysListedForAsLongAsItsRetryIsRejected`.
