# L2. The rebase of a rejected backlog held the loop for seconds

**Showed** A cut-off region accepted 5,700 updates of an actor of 4 MiB, which its home had closed. After healing, half of the calls to the region's other actors
failed for 40 s, and the slowest took 19.8 s.

**Cause** A rebase looked at the clock only between batches, and each rejection decodes the state. Reading found four more ways to a long turn: the rebase of a short queue on demand,
the open batch at the end of a rebase, many copies that began a rebase in one round of chores, and an undo, which ran again up to thousands of updates whatever they cost.

**Fix** A `Rebase` looks at the clock after each update, and goes on from that position in a later turn. All the slices of a host take turns in `PendingWork`, a millisecond in each turn of the loop.
A rebase on demand gets 5 ms, and then goes on in the background, while the calls wait for up to a second. (At first the old view served them. On a busy machine the check of the promises then saw it show, as tentative, an update whose caller had its verdict. `CostlyJournalTest#callsWait*` is that case.)
A slice is longer by twice what new updates took since the last, so it always gains on them.
A `TentativeState` takes a checkpoint once an undo would take over 20 ms, or 100 ms for the largest state.

**Test** `CostlyJournalTest`, whose four other cases all failed before.
With real processes, the 5,676 updates were now all rejected within 32 s. No other call failed, and the slowest took 193 ms.

**Cost** One more reading of the clock for each update of a rebase, and two for each that is accepted. We did not measure the lobby.
A short queue that takes over a second is now served from its old view, with `staleMs`. A backlog that is rejected after it has changed a large state still drains slowly.

**Attacked** By reading, for calls that are held for ever or served out of order. None was found. The mend of [D20](D20-one-string-slowed-a-whole-view.md) had brought a long turn back.

**Found by** The reviewers of `675720e5`.
