# O3008. A holder's emptied founder never rejoined its guest stores

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A region that held standbys grew from one node to three, and its first disk was wiped. That node rejoined the region's own store, but took no replica of any guest store. The standbys stayed "ready", and `tern promote` failed after 60 s with "its guest store's replica does not lead".

**Cause** A blank node of a guest store starts without seeds, since a founding waits for every seed, and is told them a moment later. Only its `IdentityAgent` heard of them. So it adopted the right store, but its `PlacementAgent` knew only the founders, which here meant itself, and never found the leader. It also named itself as the group's only member. A `HolderClient` takes a lone name for the leader, and so asked that node for ever.

The added nodes had reached the leader through the founder. A node whose founders differ from the store's starts again, with seeds.

The first guess was that the node had founded the guest store a second time. Its log showed that it had not. But the code allowed that too, had the neighbours been silent for one round of 300 ms: a guest's founders are the members of the holder's group 0, and until an emptied disk hears a plan it takes those for the holder's own founders.

**Fix** The replicas of a disk that adopts a store are placed with the seeds as they are by then. And a node names itself as the only member of group 0 only once its replica of that group has caught up.

**Cost** A holder of one node founds no guest store until its own group 0 serves. Guest stores that are on its disk start as before. No format changes.

**Test** `WipedFounderTest`, with one case for each half of the fix.
