# R9102. A second letter waits a second if a standby goes soon after the start

**Open.** The letter is late, and not lost. The case passed on `d85df290`.

**Showed** A standby was lost, cut off or slowed just after its cluster was founded. A letter after the first then took 1,045 ms, where 600 are allowed.

**Cause** The region was still feeding its spare from its start, so the receiver's own first stall fell into the second round. Which change made that so was not traced.

**Fix** None yet.

**Test** `StandbyTest#norDoesOneThatGoesJustAfterTheStart` is expected to fail. It loses the standby. With the fix, give it the other two faults as well.
