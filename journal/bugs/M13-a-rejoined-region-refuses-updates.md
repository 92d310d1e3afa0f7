# M13. A region that has joined again refuses updates while its heir is out of reach

**Shows** Ten minutes after joining, it still refuses updates that have a key or come over HTTP, since it is "fetching its idempotency keys" (promise 5). By
reading, that lasts 20 minutes.

**Cause** `Tenancy` refuses every named id until the heir has sent back the keys of the region's earlier life.

**Fix** Not tried yet. Since [M8](M8-one-key-through-two-regions.md) the sequencer knows every key, so only receipts need wait for the heir.

**Test** `ExceptionsAtCopiesTest#aRegionThatHasJoinedAgainTakesTentativeUpdatesWhileItsHeirIsCutOff` is expected to fail.
