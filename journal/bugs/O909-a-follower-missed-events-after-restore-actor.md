# O909. After `restore-actor`, a follower missed new events in silence

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** An actor was put back by 20 events. Of the next 25, its follower was given the last 5.

**Cause** The log's counter goes back with the state, while the version rises. The follower dropped every number that it had seen.

**Fix** That of [C1003](C1003-a-follower-skipped-events-after-a-promotion.md): the follower ends as invalid.

**Test** `EventFollowerTest#itEndsIfSomeOfThoseWereTakenBack`.
