# K41. A player could search for call ids that made `Context.random()` draw well

**Showed** A player picks his calls' ids, and can guess the time to within some milliseconds. He rehearsed a call on clusters of his own, and one of 11 guesses gave the real draw.

**Cause** An update's seed was a hash of the actor, the call's id and the time ([D2](D2-actors-drew-the-same-numbers.md)), and none of those is secret.
[X5](X5-a-player-foretells-a-tasks-dice.md) mended only tasks and minted keys.

**Fix** The hash takes in a secret of 64 bits. It is drawn when the cluster's first build is recorded, and travels with the topology, so all copies still draw alike.
It is left out of the topology that clients are sent, and out of `/v1/status`.

**Test** `ForetoldDrawsTest`. Its first case failed before the fix. The second shows that a player's client is not told the secret.

**Cost** Disks and backups hold the secret. A cluster that is restored into [takes it over](O11205-a-restore-draws-again.md). An update that is tentative at this upgrade draws other numbers for its verdict.

**Attacked** Three regions on disks of format 3 were upgraded, and a fourth joined. They drew a secret at the upgrade and kept it through a restart and the join. It was not in the status, the metrics or any log.
Backups from before and after were restored. By reading, all that a client is sent passes the one place that takes the secret out.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
