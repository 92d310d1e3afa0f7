# O2001. A part of a trade that a restore ran again fired its reminder twice

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** An auction's part set a reminder that paid the seller, in another region. The auction's region was lost and restored, and the seller was paid again.

**Cause** A restore sets aside the letters of an update that it repeats, but took that update's reminders, timers and later deletions for new.

**Fix** A trade's record has its time. What may have come due since then becomes a dead letter, or for a deletion, its hook's letters do. What cannot have goes off as usual. To set all aside would have an operator close every auction by hand.

**Cost** Seven bytes in each record of a trade, in disk format 7 and backup format 6. An older record counts as a week old.

**Test** `RepeatedUpdatesTest#aPartOfATradeDoesNotPayAgain`.
