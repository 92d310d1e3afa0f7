# X909. Players of other regions used up the 256 watches of the actor's own region

**Fixed.**

**Found by** A test of limits and tokens from outside.

**Showed** With 130 players in each of two other regions, the second player in the actor's own was refused.

**Cause** `StandingQueries` also counted the questions that it answers for other regions.

**Fix** Only those that have a client in this region count. Each other region keeps the same bound.

**Cost** An actor's home may evaluate 256 questions for each region. They rest longer the more there are.

**Test** `PresenceTest#watchersAbroadTakeNoRoomAtHome`.
