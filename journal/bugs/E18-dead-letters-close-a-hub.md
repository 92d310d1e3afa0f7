# E18. Letters to nowhere close a hub to everybody

**Shows** A player names a receiver such as `~57~x`, whose region does not exist. With 14 dead letters, a multi-instance hub rejects an honest player's update.
Two players with one burst each close a single-instance hub. That lasts until an operator comes.

**Cause** Dead letters take up the room for effects that all callers share, and in these cases `FailedSends` knows no player to charge.

**Fix** Not tried yet. Store dead letters under keys of their own, so that they take none of that room.

**Test** `CloggedSenderTest#onePlayerCannotFillAMultiInstanceHubWithDeadLetters`, `#onePlayerCannotFillAHubThroughAnotherActorsLetters` and
`#twoPlayersCannotFillAHubWithOneBurstEach` are expected to fail.
