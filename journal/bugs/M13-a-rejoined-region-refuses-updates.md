# M13. A region that had joined again refused updates while its heir was out of reach

**Fixed.**

**Showed** Ten minutes after joining, it still refused updates that had a key or came over HTTP, since it was "fetching its idempotency keys" (promise 5).

**Cause** `OpenShard` refused every named id until the heir had sent back the keys of the region's earlier life.

**Fix** That case is gone. Since [M8](M8-one-key-through-two-regions.md) the sequencer knows every key, so only receipts wait for the heir.

**Test** `ExceptionsAtCopiesTest#aRegionThatHasJoinedAgainTakesTentativeUpdatesWhileItsHeirIsCutOff`. It failed before, and passes. Two cases of `RejoinTest` expected the refusal, and now expect the key to be applied once.

**Cost** Such a region still reports that it is not ready.

**Attacked** By reading only. The two cases of `RejoinTest` still demand that the key is applied once, and that the region is not ready.

**Found by** The reviewers of `675720e5`.

**Twice in a view** Such a region is sent the actor's keys with its first state, [as any cold copy is](../keys-of-other-regions.md). `KeyOfAnotherRegionTest#andInARegionThatHasLeftAndJoinedAgain` holds that.
