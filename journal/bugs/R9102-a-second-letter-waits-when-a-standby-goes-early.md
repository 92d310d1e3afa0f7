# R9102. A second letter waits a second if a standby goes soon after the start

**Fixed.** The letter is late, and not lost. The case passed on `d85df290`.

**Showed** A standby was lost, cut off or slowed just after its cluster was founded. A letter after the first then took 1,045 ms, where 600 are allowed.

**Cause** A leader counted the time of the fill as its standby's lag, and so fed the spare for its first 5 s. The first letter then did not wait, and the second waited for the receiver's own turn to its spare.

**Fix** Lag counts from a holder's first answer.

**Left** Each region still waits half a second for its standby once, at its first commit after the fault. If the sender happens to be feeding its spare already, the receiver's wait falls on the second letter and not on the first.

**Test** `StandbyTest#norDoesOneThatGoesJustAfterTheStart`, which failed before.
