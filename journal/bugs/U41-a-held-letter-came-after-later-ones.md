# U41. A letter that a ban had held was applied after later ones

The mechanism that this page describes has been removed: see its last paragraph.

**Showed** A hub sent three letters to one actor. The first was held by a ban, the others were applied, and the first was applied after the release. Two held letters also changed places if the later one's ban ended first.

**Cause** [E32](E32-a-ban-for-memory-sets-sound-letters-aside.md)'s fix sent each held letter again as a new one, whatever had gone before it.

**Fix** A held letter fails as soon as a later one has its turn at that receiver: it goes to its fallback, or becomes a dead letter. A receiver's held letters go again together, once the first may, and only while no other letter for it is under way.

**Test** `BannedLettersTest#aHeldLetterIsNeverAppliedAfterALaterOne` and `#heldLettersGoOnInTheirOrderWhicheverBanEndsFirst` failed before.
`#aSoundLetterThatIsHeldIsListedAndItsFallbackIsNotSent` demanded the overtaking. Its honest letters now take other channels, and the first new case demands that those behind a held one arrive.

**Cost** A sound letter that is overtaken is set aside, as before E32's fix. To hold the channel in its place would let one player close it.

**Since** No letter is held out of line any more, so this fix and its cases are gone: see E32. `BannedLettersTest#theLetterOfAPlayerWhoseLeakEndedANodeWaitsInLineAndNoOtherChannelDoes` demands the order.

**Found by** A reviewer who was trying to break a neighbouring fix.
