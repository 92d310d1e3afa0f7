# S6. Declaring a node gone could put a single-instance actor in two regions

**Showed** An actor moved from virginia to oregon. Virginia then had a dead node, an old disk and a laggard, and took the word `gone`. Both regions confirmed appends.

**Cause** The guard goes past a possible loss on the word `gone` alone, and nothing checked what was left.

**Fix** If the disk is shown to be old, `gone` is not enough ([S7](S7-old-disk-beside-a-bad-one.md)). Otherwise the group goes on, and its shards are [checked against the marks](../witnesses.md) that came with
their handovers. Virginia lacks one, and stops. Since [S43](S43-the-witness-is-not-heard.md) it confirms nothing while oregon is out of reach, unless its own hosts hold that mark. A cluster of one region cannot fork, and what it can still lose is under S7.

**Test** `StoreGoesBackTest.anActorThatLeftAnInstantBeforeDoesNotLiveTwice`, which fails without the marks; `SilentLossesTest.aLaggardStopsADiskThatIsOlderThanItselfThoughTheThirdMemberIsDeclaredGone`; and
`RejoinGuardTest.aDiskThatIsShownToBeOldCountsAsAnEmptyOne`. In the first case, on real processes, virginia now refuses the append and says that its store has gone back, while oregon confirms its own.

**Cost** That of S7 and [K7](K7-disks-that-go-back-together.md).

**Attacked** By reading, and with [S20](S20-sighting-beyond-every-log.md), in which `gone` went past an entry that was known to be committed. That was before the marks.

**Found by** The reviewers of `675720e5`.
