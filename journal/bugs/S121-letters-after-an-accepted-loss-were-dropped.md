# S121. After an accepted loss, the letters of new updates were dropped

**Showed** One of a region's two groups accepted a loss. Afterwards, with no fault, 5 of 24 senders each confirmed five updates whose letters never had a turn. Nothing was logged.

**Found by** A tester, on real processes.

**Cause** The sender's numbers had gone back with its group, and the receiver's had not, so it took the new letters for repeats. Only a restore skipped numbers ([O1](O1-letters-of-a-fresh-name-were-dropped.md)).

**Fix** A sender's header says how many of its shard's accepted losses its numbers allow for. For each further one it skips 2²⁸ numbers, before its next letter or its next move.
An actor that an heir creates under a leaver's name begins above all that, since the loss may have taken its creation.

**Test** `SecondLifeTest.andThoseOfASenderThatAcceptedLossesTookBack` failed before. The tester's script now passes.

**Attacked** A second tester found that a sender whose first letters were lost moved away without skipping, and by reading, that an heir would create it so.
Both are mended, and `evenIfItsNextLetterIsFromARegionThatJoinedLater` failed before. A loss that takes over 268 million letters of one sender is not provided for.

**Attacked on real processes** The first fix was broken. A sender whose surviving copy had never sent a letter skipped nothing when it moved to a region that had joined, and 8 of 40 senders lost all five of their new letters.
So it was after `?move=here`, after a leave, and for senders that were created anew at the heir. With one letter sent before the lost part, none was dropped. A second accepted loss was only read.
**Cost** An actor that an heir has created has some 15 bytes more in its header. Up to 8 bytes more in each header of a shard that has accepted a loss, as part of disk format 5, and 4 for each letter's number.

**Attacked on real processes** One run, with every clock run fast through the [15 minutes in which no actor moves](S122-a-task-ran-again-after-an-accepted-loss.md). Of 90 senders, 18 had lost all their letters while their receivers had not: six were then asked to move to a new region, six went there when the old one left, and six had lost their very creation and were created by the heir. Every new letter arrived once. Not tried: multi-instance senders, minted keys and a second loss.
