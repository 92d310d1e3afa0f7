# M34. In a cut-off region, one update that cannot be saved comes to keep all others out

Open. The fix of [L3](L3-view-fills-the-heap.md) brought this, in place of a full heap and undos of any length.

**Showed** One update left half an emoji in a field. After 8 MiB of further arguments, the actor's updates were refused until the partition healed. Half a second of running them has the same effect.
A rejection before then mostly ends it, by the mend of D20. Reads are served, nothing is lost, and the refusal says why. It breaks promise 5.

**Cause** A view that cannot be encoded takes no checkpoint, so it must keep every update since the last in order to undo one.

**Fix** None yet. The view could find the update and leave it out, as the sequencer will most likely reject it. But the sequencer confirms it if a later update mends the state before the next save,
and the view would then have broken promise 3. We weighed that and did not build it. To be sound, the copy would have to tell the sequencer to reject the update.

**Test** `UnfitViewTest#anUpdateThatCannotBeSaved*`, which is expected to fail.
