# X11704. A copy that restarts with a gap in its keys serves no tentative call in the cut

**Partly fixed.** A slow store and a very large view are left.

**Found by** a test of the changed views from outside.

**Showed** From 12 to 27 s after a copy's graceful restart, all 30 tentative reads and updates with no key were refused: "this region has yet to be told which idempotency keys the actor has had". By reading, the refusals last until the cut heals. It takes an actor with over 8 MiB of verdicts, and a chosen key in the copy's journal. A cut heals, and the sequencer's region falls silent again before the missing keys are fetched. Then the copy is loaded anew. The last release passes.

**Cause** The state with the gap replaced the saved prefix. No view can be built on that, and the old view was only in memory.

**Fix** While the header has a prefix whose keys are missing, the view on the older prefix is stored beside it (`ViewSnapshots`). It joins the same batch, and a copy that had no view builds one first.
To hold the push back was weighed. A busy actor's next push has a new gap, so the copy might never catch up.

**Cost** One write of the view for each gap. A stored view moves on only once it is deleted, so a store that stalls just then keeps it stale.

**Left** While its commits are slow, a store gets no such view. One so large that it is written in pieces follows its header by some commits. A crash and a cut that both fall in that time still leave the copy refusing.
To store it on a slow store too would hold the view back for as long as the store stalls, though the keys have come. That would break promise 4 with one fault, where this takes three.

**Test** `MissingKeysTest#aCopyThatIsLoadedAnewMeanwhileServesItsOldView`. `#andSoDoesOneWhoseStoreWasSlow` is expected to fail. The script that showed it on real processes passes.
