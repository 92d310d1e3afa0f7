# E18. Letters to nowhere closed a hub to everybody

**Showed** A player named a receiver such as `~57~x`, whose region does not exist. With 14 dead letters, a multi-instance hub rejected an honest player's update.
Two players with one burst each closed a single-instance hub. That lasted until an operator came.

**Cause** Dead letters took up the room for effects that all callers share, and in these cases `FailedSends` knows no player to charge.

**Fix** Misaddressed dead letters have a room of their own, which needs no player. Once they fill 64 KiB, only an update whose letter would end the same way is refused.

**Test** The three first cases of `CloggedSenderTest` failed before. A fourth shows that the room is bounded.

**Cost** A sender's header can be larger by the one burst that gets in before its first letter fails. While that room is full, a letter to a region that has just joined is refused until the host has heard of it.
Letters that die of a bug in their receiver still share one room for each method, as [the guide](../../docs/effects.md#dead-letters) says.

**Attacked** By reading, and nothing was found. `DeadLetterTest#aFullListHoldsBackOnlyLettersOfTheMethodThatFilledIt` fills the list with letters that throw, since misaddressed ones no longer can, and asserts all as before.

**Found by** The reviewers of `675720e5`.
