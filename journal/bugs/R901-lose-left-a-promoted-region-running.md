# R901. `tern lose` of a promoted region powered off its old machines

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Oregon was promoted onto virginia's machines, which were later cut off. `tern lose oregon` said that it was fenced and lost, and oregon then confirmed 10 of 10 updates.

**Cause** The fence was given the region's name, and not that of the machines on which it ran.

**Fix** `Topology.siteOf` says on whose machines a region runs, and both `lose` and `promote` fence those. `Topology.runningOn` says what else the fence would stop,
and both commands refuse while any of that answers. We did not have a holder that answers stop its guest instead: a part of the holder that is cut off could still run it.
So to give up a guest alone, its holder must be stopped for a while, and with three regions the directory then has no majority.

Two more of the kind were found by reading. A `lose` that a promotion overtook, while its fence ran, declared the new site lost without stopping it; it now fails and changes nothing.
A local cluster knew a lost region by its ports, and so took a lost guest's holder for lost.

**Test** In `SitesTest`: `theLossOfAPromotedRegionStopsTheMachinesThatItRunsOn`, `theLossOfAGuestDoesNotStopAHolderThatAnswers` and `aLossThatAPromotionOvertakesLeavesTheNewSiteAlone`.
