# R904. `tern lose` powered off a healthy region that every region still reached

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Only the link between virginia and oregon was cut, and calls went round it. `tern lose oregon`, given through virginia, killed oregon and gave it up for good.

**Cause** The command asked only the region's own seeds, from a new process that knew no way round. `tern promote` did not ask at all.

**Fix** Before any fence, `SiteGuard` asks the owners of eight shards in every other region whom they have heard in the last 3 s. A region that is still heard 4.5 s after the first answers is alive, and both commands refuse.
`promote --accept-data-loss` goes ahead, for drills, unless the region keeps the standby of one that is silent.
Teaching the command the relays would have missed a region that it cannot reach for reasons of its own, such as a firewall.

A command that is given just as a region goes down waits up to 3 s more, and 10 to 20 s if some of the hosts that it asks are out of reach. The question is new in wire format 7.

**Test** `SitesTest#aRegionThatOnlyTheCommandCannotReachIsNeitherLostNorPromoted` and `#aDrillDoesNotGiveUpTheStandbyOfADestroyedRegion`.
