# D20. One unsavable update made each later rejection at a copy repeat all before it

**Fixed.** That a query of the half character itself is rejected is a [stated limit](../../docs/limits.md#shape-the-games-code).

**Showed** A cut-off copy accepted an update that stored half an emoji. Fifty good updates and fifty rejected ones then took 1,325 runs of the good ones.
Every query that returned the string was rejected too, until the partition ended.

**Cause** Since [U1](U1-rejected-update-kept-its-change.md) every rejection is undone from the last checkpoint, and since [U9](U9-half-an-emoji-was-stored-as-a-question-mark.md) such a view can take none.

**Fix** When an undo cannot checkpoint a tentative view, the view finds an update that is to blame, by halves, and goes on without it. It stays in the journal.
The sequencer rejects it as well, when it undoes the same rejection. If the search is stopped, the view goes back to what it held.

**Test** `QuietChangeOfMeaningTest#norInTheViewOfACopyThatIsCutOff`, which failed before the fix, and `#thatViewLeavesOutJustWhatTheSequencerRejects`. No test stops the search.

**Cost** For each such update, one turn encodes and decodes the view about ten times, if a thousand updates came since its checkpoint.
Until some update is rejected nothing looks, so the view still holds the string, and a query that returns it is rejected.

**Attacked** If many updates fail without the one that is left out, and a second keeps the view unsavable, each of them repeated all before it, in one turn: 5,344 runs for 100 (`UnfitViewTest#leavingOut*`).
Now the update stays in the view if more than four would fail, and [M34](M34-unsavable-update-keeps-others-out.md) is what follows.
By reading, the sequencer may yet confirm an update that was left out, if a later one mends the state and the sequencer has no rejection in between. It then counts as one that failed on the view.
A call that is not journaled had an update left out too, which is [D23](D23-a-malformed-call-took-an-update-out-of-a-view.md).

**Found by** A reviewer who was trying to break a neighbouring fix.

**Test of the limit** `QuietChangeOfMeaningTest#untilThenAQueryOfTheHalfCharacterFailsAndShowsNothingElse`.
