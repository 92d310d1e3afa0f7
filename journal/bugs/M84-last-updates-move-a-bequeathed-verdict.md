# M84. A leaving region's last updates could have its heir call a decided update lost

The fix of [M12](M12-a-leaving-region-refuses-updates.md) brought this.

**Showed** A shard had bequeathed its receipts, and its closed copy took 70 more updates. Its next owner began to bequeath again, and was stopped after the headers, since the region had left.
The heir called an earlier update lost that the sequencer had rejected. By reading, it could say the same of a confirmed one.

**Cause** The heir may keep a header from one owner and the pages of the archive from another. That was safe because a drained copy moved no verdict from the one to the other. The new updates made it do so again.

**Fix** Once a shard's copies are closed for good, the verdicts that are in a header stay there (`ClientVerdicts.pin`). Later ones have no receipts, and go to the archive as ever, so the header stays small.

**Test** `RepeatedBequestTest#soItDoesIfTheAccountOverflowsWithUpdatesThatCameAfterTheFirst` failed before, and passes.

**Cost** None.

**Attacked** By reading: a verdict with a receipt could miss the pin if it came later, but a shard bequeaths only once its journals have drained. A second owner pins all that it loads, before it adds anything. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [M12](M12-a-leaving-region-refuses-updates.md).
