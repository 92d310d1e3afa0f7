# R903. With one of the holder's three nodes down, a promotion served nothing

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** One node of the region with oregon's standby was down, and the standby was ready. `tern promote oregon` gave up the old site, and failed after 60 s. Oregon stayed refused.

**Cause** Each node closed its guest store and opened it again as part of a whole node. All did so at once. That is a cold start, which waits for every member.

**Fix** The hosts start on the store that already runs. Restarting the nodes one at a time would not do, since two of three have none to spare.

A change of the region's HTTP port restarted them all too, and a port that was in use kept the whole node from starting. Now only the port is opened anew.
Until that succeeds, `tern status` says so, and the region is served through the others.

**Test** `HinderedPromotionIT`.
