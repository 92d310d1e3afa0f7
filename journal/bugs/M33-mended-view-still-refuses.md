# M33. A view that could be saved again went on refusing updates

The fix of [L3](L3-view-fills-the-heap.md) brought this.

**Showed** In a cut-off region one update left half an emoji in a field, and a later one cleared it. Soon after, every update was refused as making the actor too large.

**Cause** A checkpoint that has failed is tried again only once the updates have doubled. The view reached its bound first, and then took no more.

**Fix** A view or a rebase tries once more before it gives up. If that fails, the refusal names the true reason.

**Test** `UnfitViewTest#aViewThatCanBeSavedAgain*` and `#soDoesThatOfASuccessor`. Both failed before.

**Cost** One more encoding before such a refusal.

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [L3](L3-view-fills-the-heap.md).
