# R908. Promoting a guest powered off the new region that bore its lost holder's name

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A holder was destroyed and declared lost, and new nodes joined under its name. Its guest was then promoted. That killed the new nodes, and the promotion failed for want of them.

**Cause** A fence knows machines only by their name.

**Fix** No region joins under a name whose machines must still be fenced for a guest, and `tern lose` names such guests. If an earlier release has let the namesake in, the promotion is refused while that answers.
To skip the fence, since the holder had been powered off, would be wrong: its machines may have started again, and the guest would confirm on them.

**Test** `SitesTest#aLostHoldersNameIsNotUsedAgainUntilItsGuestHasMoved`.
