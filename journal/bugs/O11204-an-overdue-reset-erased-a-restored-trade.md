# O11204. An overdue reset erased the part of a trade that a restore had run again

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A backup had a player's lazy reset as overdue. He came back, the reset ran, and he bought a card from another region. After his region's restore he got the card again, and his next call ran the old reset. The card was nowhere.

**Cause** A restore ran missed parts with no look at the reminders that they had waited for.

**Fix** Before each part, the deferred reminders that were due when its trade began run again, under that time (`TurnGate.repeatAt`). Their letters become dead letters, as before. A reset that followed the trade still follows it.

**Test** `RestoredOverdueTest#aPartThatARestoreRunsAgainKeepsItsPlaceAmongTheResets`.
