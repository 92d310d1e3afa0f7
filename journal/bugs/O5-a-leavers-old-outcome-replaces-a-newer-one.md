# O5. A leaving region's old outcome replaced a newer one at its heir

**Showed** A key was used again at the heir during a long leave, and confirmed. The leaver then finished, and a repeat was told the first use's rejection.

**Cause** A leaver bequeathed all its memories, with the outcomes that its actors had long since taken along.

**Fix** In part: outcomes are bequeathed with their age, and expired ones are not. That does not mend the first case, presumably because the leaver's restart sets its clock back.
We also tried to bequeath none. The case then passed, but receipts seed 2570 applied a key twice: by reading, pages that went ahead of a handover reach the heir only in this way.

**Test** `LateBequestTest#anOldOutcomeDoesNotReplaceThatOfAKeyWhichWasUsedAgain` is expected to fail.

**Cost** None.
