# E20. A letter to a neighbour did not leave while thousands waited for a cut-off region

**Showed** With letters for 12,000 actors of a cut-off region, a later letter within the region had not arrived after 30 s.

**Cause** `OutgoingLetters.dispatch` starts at the first channel and stops at 256 under way, and the failing ones were due again before it got further.

**Fix** A channel whose delivery fails goes to the back.

**Test** `CloggedSenderTest#aLetterToANeighbourLeavesWhileThousandsWaitForACutOffRegion`, the first case, failed before and passes.

**Cost** None.

**Attacked** By reading: no channel moves while they are being walked, or after it was removed. Nothing was found.

**Found by** The reviewers of `675720e5`.
