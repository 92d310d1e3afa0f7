# G4. A node that starts without its store keeps its shards

**Shows** One of three nodes comes back, and cannot reach PostgreSQL. A third of the region's updates fail from then on, though the other two are well. With
that node dead, none fails.

**Cause** A host reports a stall only of its commits and checks. One that never got a fence through has sent neither, so it is never benched.

**Fix** Not tried yet. Count a shard that has been wanted and unfenced for 1.5 s as stalled.

**Test** `StuckShardsTest#aNodeThatStartsWithoutItsStoreLosesItsShardsLikeOneThatLosesItLater` is expected to fail.
