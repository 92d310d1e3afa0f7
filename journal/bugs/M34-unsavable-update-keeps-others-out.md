# M34. In a cut-off region, one update that cannot be saved comes to keep all others out

Fixed for half an emoji. A comparator, a cycle, a subclass or a state that does not read back still do it.

The fix of [L3](L3-view-fills-the-heap.md) brought this, in place of a full heap and undos of any length.

**Showed** One update left half an emoji in a field. After 8 MiB of further arguments, the actor's updates were refused until the partition healed. Half a second of running them has the same effect.
A rejection before then mostly ends it, by the mend of D20. Reads are served, nothing is lost, and the refusal says why. It breaks promise 5.

**Cause** A view that cannot be encoded takes no checkpoint, so it must keep every update since the last in order to undo one.

**Fix** A view's checkpoints never leave its host, so they need not be UTF-8. Where it would have refused, a view now takes one that holds such strings exactly (`HalfCharacters`). The update stays in the view until the sequencer decides it.

For the other causes there is no encoding to fall back on. The view could leave the update out, and journal a mark at which the sequencer must save, and so reject it.
But that is sound only for the update after the *last* state that can be saved, and finding that takes an encoding for each update. A search by halves may find one that was mended and is confirmed, which would break promise 3. We did not build it.

**Test** `UnfitViewTest#anUpdateThatLeavesHalfAnEmoji*`, the first case, failed before and passes. `#anUpdateThatCannotBeSaved*` now uses a comparator, and is expected to fail.
Two older cases there use one too, since half an emoji no longer takes them down their path.

**Cost** None that we know of.

**Attacked** Reading found no bug. But the two older cases had become weaker: they passed without the retry of a checkpoint that they are for, since the one try with half characters stood in for it.
They now use that try up first, and fail without the retry.

**Checked** Someone who did not write them read the changes to two cases of `UnfitViewTest`. They now fail to save for a comparator, since half a character no longer does, and first send 100 more updates. The count that is expected rose by just those, and no assertion was dropped.

**Found by** A reviewer who was trying to break a neighbouring fix.
