# M17. An update that was stopped once was accepted, and left out of the view

**Fixed,** but for [a stated limit](../../docs/promises.md#what-is-not-promised): an accepted update that is stopped twice when its copy is loaded again is left out of the view until its verdict.

**Showed** In a cut-off region, one run of update 1 was stopped, as on a busy machine. It got a receipt, but the view had only updates 0 and 2. The sequencer might
yet have confirmed it before 2 (promise 3).

**Cause** The copy journaled the stop as an objection, and never ran that position again.

**Fix** The copy refuses that attempt, with the reason for the stop, and journals nothing.

**Test** `ExceptionsAtCopiesTest#anUpdateThatWasStoppedOnceIsEitherRefusedOrInTheView`. It failed before, and passes. Cases of `StoppedRunTest` and `QuarantineTest` counted on the old way, and were changed.

**Cost** An update that always spins is refused as `OVERLOADED`, and not rejected. Its caller's retries run it again, until the quarantine bans it.

**Attacked** By reading, which found nothing. Two changed tests had become weaker. `HeapIT` again has a greedy update journaled and rejected, and `StoppedRunTest` again checks the cut-off view beside journaled poison.

**Found by** The reviewers of `675720e5`.

**Left** Its effect is then in no memory, and its run does not end. So a view can only go without it, or be refused until the verdict, which in a partition lets one update close an actor for good (promise 5). Tern does the first.
To store the view with each write of the journal would avoid both, but costs a whole state for each commit. That was not built. `ExceptionsAtCopiesTest#anAcceptedUpdateThatIsStoppedTwiceIsLeftOutOfTheViewUntilItsVerdict` shows the limit.
