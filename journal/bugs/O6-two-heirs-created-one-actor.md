# O6. After two losses in a row, an old hint made both heirs create the same actor

**Showed** Four updates through two regions in turn were confirmed as two histories.

**Cause** An heir created an actor on any hint that named its lost region. No restore sees a hint, and the actor's key led to another heir.

**Fix** An heir creates an actor only on a stored pointer or a first generation. With any other hint it asks the heirs, who start from the key or the claim.

**Test** `SecondLifeTest.aHintFromBeforeTwoLossesDoesNotMakeBothHeirsCreateTheActor`, the first case. It failed without the fix.

**Cost** The first call of such an actor may take one more round trip.

**Attacked** By reading only. Nothing was found.

**Found by** The reviewers of `675720e5`.
