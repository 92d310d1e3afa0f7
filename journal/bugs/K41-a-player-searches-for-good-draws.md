# K41. A player can search for call ids that make `Context.random()` draw well

**Shows** By reading. A player picks his calls' ids, and can guess the time to within some milliseconds. He can try ids offline, and send one whose draws favour
him.

**Cause** An update's seed is a hash of the actor, the call's id and the time ([D2](D2-actors-drew-the-same-numbers.md)), and none of those is secret.
[X5](X5-a-player-foretells-a-tasks-dice.md) mended only tasks and minted keys.

**Fix** Not tried yet. Put a secret of the cluster into that hash.

**Test** `ForetoldDrawsTest` is expected to fail: a player rehearses his call on clusters of his own, at 11 guesses of the time, and one of them gives the real draw.
[The threat model](../../docs/security.md#threat-model) describes it.
