# E32. A ban for filling the heap set its player's sound letters aside

**Showed** After three runs of one method were stopped for memory, their player's sound letters of that method went to their fallbacks, or became dead letters that an operator had to retry.

**Cause** This was left of [E12](E12-a-ban-throws-away-accepted-work.md). A stop does not free what a run has put in a static field, so every stop for memory was taken for a leak, and such letters were not run.

**Fix** A first fix held them out of line. That [broke their order](U41-a-held-letter-came-after-later-ones.md), and then failed each that a later letter overtook. It is gone.
A stop for memory now counts as any other, so its player's letters are run. Only [a leak that has ended a node](E34-a-leak-costs-a-second-node.md) keeps them from running, or [three of his letters that filled the heap](E90-a-burst-of-leaking-letters-ends-every-node.md). They then wait in line, as those of a condemned method do, and he may cause no more.

**Test** `BannedLettersTest#soDoesOneThatHasALaterLetterBehindIt` was expected to fail, and passes. Its neighbours cover a leak, a restart, the fallback and other channels.

**Cost** After a leak has ended a node, a letter that its player had already caused holds up its channel, with others' letters in it, until a release or a new build. Until then each of his updates that sends anything is refused.
A letter that disk format 4 had kept as `held` is read as a dead letter, for an operator to retry.

**Attacked** On real processes, a burst of leaking letters ended every node: [E90](E90-a-burst-of-leaking-letters-ends-every-node.md). The audit's `bad-code` passed in full, on overloaded cores, and lost no node.
`DeadLettersTest` now covers a `held` letter of disk format 4. Two that a real node of `5699c756` had held were listed whole after the upgrade. Their retry was not run.
By reading, letters that wait behind a banned player's take up their sender's room, so a busy hub is in the end refused its other letters too.

**Found by** A developer, while mending a neighbouring bug.

**Test of what is left** `BannedLettersTest#norDoesAnotherPlayersLetterInItsChannel` is expected to fail.
