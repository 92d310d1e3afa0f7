# K47. A region cannot finish leaving while it stores a type that a build lacks

**Shows** An actor is stored, and the cluster goes back to a build without its type. Its region's leave then waits, and its status names the actor. It goes on
once both the leaver and the heir have the type.

**Cause** A handover loads the actor at both ends, which takes its type.

**Fix** Not tried yet. Hand such an actor over as the bytes that are stored.

**Test** `UpgradeTest#aRegionCanLeaveThoughNoBuildHasOneOfItsActors` is expected to fail.
