# W61. In a secured cluster, a shared actor's task with no key ran in its sequencer's region

**Showed** In a partition, such a task was in doubt over HTTP and over a WebSocket, where an open cluster confirmed it. Its tentative views and minted keys were those of the other region too.

**Cause** `GuardedCaller` gave a named id to every write of a multi-instance actor, so that no receipt shows the gateway's numbers. A named task runs where its actor is.

**Fix** Only updates get such an id. A task has no receipt.

**Test** `PlayersTaskTest.oneOfAMultiInstanceActorRunsInTheRegionOfItsGateway` failed before.

**Cost** None.

**Attacked** By reading the change only. Nothing was found.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).
