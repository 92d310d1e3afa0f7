# B8004. An actor that is cleared often outruns the floor of the next promotion

**Open.**

**Found by** A reading of [the floors](../number-floors.md), and a scripted test.

**Showed** An actor is cleared every 10 s for ten minutes, as a table may be after each round. Its event numbers are then 138 million above the floor that a promotion would set, and the gap grows.
The test stops there. By reading, the log then does not leap after a promotion or a restore, so it gives out the lost numbers again, and `after` rejects none.

**Cause** Each clearing adds 2²⁴ microseconds, about 17 s, to the actor's own floor, however little time has passed. The cluster's floor is the time plus 2²⁸.

The cluster's own floor runs ahead too, by 268 s for each rewind. By reading, an older backup that is restored within minutes of two rewinds gets a lower floor than they set.
A follower that starts from one of their numbers is then above the log's last, is not rejected, and is told no event.

**Fix** A lead: on a clearing, rise by the numbers that were used, and not by a fixed step. Have `after` reject a number beyond the last of a log that has leapt.

**Test** `ClearedEventsTest#andStayBelowTheFloorOfTheNextPromotion`, in [the patch](../unlanded-backup-attacks.diff).
