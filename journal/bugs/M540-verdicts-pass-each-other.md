# M540. A client heard later verdicts before earlier ones

**Showed** Just after a backlog had drained, 600 verdicts reached their client before 657 earlier ones. Every version was right.

**Cause** A burst of verdicts leaves a little at a time. The copy went to rest meanwhile, and its next activation sent its own at once.

**Fix** A copy stays awake until its verdicts have left.

**Test** `ManyVerdictsTest#aSequencerThatIsHandedOverWhileItOrdersBesideItsLoopKeepsOneOrder` failed without the fix, though only under some timings.
