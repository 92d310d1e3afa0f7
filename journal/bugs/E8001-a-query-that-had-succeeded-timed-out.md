# E8001. A query that had succeeded timed out in the next run

**Fixed.**

**Found by** a scripted simulation of the contract for tasks.

**Showed** A task charges a card and, beside that, asks its own actor for the item through `within(2 s)`. The query succeeds at once, and the bank is down for 12 s.
The card was then charged, the item never given, and the task ended and was not listed. With the bank up it ends whole.

**Cause** The first step holds the query, which starts its time, but no step holds its answer. `StepWriter.writeAnswers` writes only if an update or work has ended too, and `writeOutcomes` leaves reads out.
The next run finds the query overdue, so `TaskRun.caughtUp` does not send it, and the code is told `TimedOut`. That is a `Rejected`, and ends the task. By reading, a neighbour that waits out a cut, or a bug that a later build mends, does the same.

**Fix** The answer of a timed query whose step is logged is logged at once, as that of work is. A crash may come before that, so a new run gives such a query its limit again, up to two seconds.

**Test** `TaskAttacksTest#aQueryThatSucceededWithinItsLimitDoesNotTimeOutLater`. `#aQueryWhoseAnswerWasNeverLoggedGetsOneMoreTry` has the crash.
