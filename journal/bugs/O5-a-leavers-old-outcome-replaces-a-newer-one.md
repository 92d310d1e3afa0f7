# O5. A leaving region's old outcome replaced a newer one at its heir

**Showed** A key was used again at the heir during a long leave, and confirmed. The leaver then finished, and a repeat was told the first use's rejection.

**Cause** A leaver bequeathed all its memories, with the outcomes that its actors had long since taken along, and the heir kept whatever came last.

**Fix** An outcome travels with the generation of its handover, and a region takes it only if it has not had that generation yet. That also covers a page of a handover that is delivered late.
A leaver bequeaths only outcomes that came to it from elsewhere, for those alone can be ahead of a handover. It no longer drops the expired ones, which a sequencer may still need.

Two earlier tries failed. To go by an outcome's age did not mend the case, and to bequeath none lost the pages that had gone ahead, so that receipts seed 2570 applied a key twice.

**Test** `LateBequestTest#anOldOutcomeDoesNotReplaceThatOfAKeyWhichWasUsedAgain`, the first case, failed before and passes.

**Cost** A byte or so in each outcome that has moved, in disk format 4. A bequest of outcomes loads the homes of their actors at the heir.

**Attacked** By reading, with a handover that goes back to its sender, a sealed region that installs it, and a restore. Nothing was found.

**Found by** The reviewers of `675720e5`.
