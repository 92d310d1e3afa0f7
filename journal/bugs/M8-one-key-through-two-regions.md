# M8. One idempotency key was applied twice if it was sent through two regions

**Fixed.**

**Showed** A keyed update of a multi-instance actor, repeated through another region, was in the log twice, with no fault (P-2). So was a key
that a leaving region sent away, if its heir took it before it had heard of the leave (P-3).

**Cause** Each region's copy remembered its own keys. The sequencer remembered only those of a region that knew itself to be an heir or a namesake.

**Fix** The sequencer decides every named id, and `Topology.sharesKeys` is gone. That includes the ids that a node draws for HTTP, which an heir and a namesake
can also both hold. Keyed batches can now be ordered beside the loop: their keys are looked up first, and go with the stint. A save holds at most about 2 MiB of keyed results.
The fix alone would have brought [M9](M9-outcomes-expire-in-a-partition.md)'s doubt to every region, so that was mended with it.

**Test** `KeyAppliedTwiceTest#aKeyIsRetriedThroughAnotherRegion` and `#anHeirTakesAKeyBeforeItHasHeardOfTheLeave`, which first showed it. Both failed before, and pass.

**Cost** A filter lookup and a write at the sequencer for each update with a key or over HTTP; the speed of that was not measured. Such an update that was lost or overtaken is now
first answered as tentative, with an objection, and rejected by the sequencer, so in a cut-off region only after healing. 
The keys move with their actor, which lengthens a handover. Keys that an older build ordered are known only to their own region.

**Attacked** By reading: stops, handovers, failovers, restores and open lookups leave a key one verdict, and a player's name is part of the id before a copy sees it. A sequencer moves only in a leave, and only one region leaves at a time, so its keys have neither G10 nor O4. A key that an older build journaled, and not only ordered, is still known to its own region alone. A withdrawal could outlive its key: [L20](L20-an-applied-key-was-called-lost.md).

**Found by** The reviewers of `675720e5`.

**Old keys** A tester repeated keys of `675720e5` through another region after the upgrade, and 514 of 844 were applied again. That release kept them only in the region that took them. So for 15 minutes after a node has left disk format 3, a copy answers a chosen key only if it knows it, and leaves any other in doubt (`RegionalKeys`). A cluster of one region is spared.
That includes new keys, since a call's date does not say when its key was first used. To decide at the door, as for [X10](X10-a-player-uses-up-a-tasks-key.md), would also have withheld the outcomes that a region has.
`KeyAppliedTwiceTest#justAfterAnUpgradeFromFormat3AKeyIsAnsweredOnlyWhereItIsKnown` failed without it.

**Twice in a view** A copy was sent states, and not the keys of the updates in them. So it applied a repeat on top of a prefix that had it, until the verdict. [States now come with their keys](../keys-of-other-regions.md).
`KeyOfAnotherRegionTest` and `ExceptionsAtCopiesTest#aKeyThatAnotherRegionHasHadConfirmedIsNotShownTwice` hold that.
