# O5. A leaving region's old outcome replaced a newer one at its heir

**Showed** A key was used again at the heir during a long leave, and confirmed. The leaver then finished, and a repeat was told the first use's rejection.

**Cause** A leaver bequeathed all its memories, with the outcomes that its actors had long since taken along.

**Fix** It no longer bequeaths those. Only a handover carries an actor's own outcomes.

**Test** `LateBequestTest#anOldOutcomeDoesNotReplaceThatOfAKeyWhichWasUsedAgain`, the first case, failed before and passes.

**Cost** None. A leave sends less.
