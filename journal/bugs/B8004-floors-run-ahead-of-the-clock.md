# B8004. An actor that is cleared often outruns the floor of the next promotion

**Fixed.**

**Found by** A reading of [the floors](../number-floors.md), and a scripted test.

**Showed** An actor is cleared every 10 s for ten minutes, as a table may be after each round. Its event numbers are then 138 million above the floor that a promotion would set, and the gap grows.
The test stops there. By reading, the log then does not leap after a promotion or a restore, so it gives out the lost numbers again, and `after` rejects none.

**Cause** Each clearing adds 2²⁴ microseconds, about 17 s, to the actor's own floor, however little time has passed. The cluster's floor is the time plus 2²⁸.

The cluster's own floor runs ahead too, by 268 s for each rewind. By reading, an older backup that is restored within minutes of two rewinds gets a lower floor than they set.
A follower that starts from one of their numbers is then above the log's last, is not rejected, and is told no event.

**Fix** A clearing raises the floor to just above the highest number that was published, and reads no clock. The cluster's floor [no longer runs ahead](B8006-two-restores-gave-out-the-same-versions.md).

**Not done** To have `after` reject a number beyond its log's last. A follower that changes to a copy which lags has such a number rightly.

**Test** `ClearedEventsTest#andStayBelowTheFloorOfTheNextPromotion`.
