# L5. A draining backlog filled its loop's commit queue, so the home region's other actors failed

**Fixed.**

**Showed** In the simulator, with a store that had a third to spare, 142 of 300 updates of the home region's players failed in the 30 s after a cut had healed.

**Cause** A sequencer wrote verdicts until half of the host's budget for unconfirmed writes was used, and every other commit of the loop waited behind those megabytes.

**Fix** A sequencer orders nothing while over 1 MiB of its verdicts is on the way to the store (`WriteWindow`). A first try waited for the store after each 512 KiB. That left the connection idle, and a store that could just keep up no longer did.

That bound was for each sequencer. With the same updates spread over 20 actors, 212 of the players' 300 updates still failed. So a loop's sequencers now also share one window. While it is full, each orders one batch in a commit.

A sequencer with a quarter of its own window in use counted as alone, and was exempt. At a heal four of twenty could get so far before the shared window filled, and one commit then took 6 MB and failed a player's call.
Now only one that has most of the shared window is exempt. To keep that window narrow while commits are slow did not help there. To send every late page ahead filled the far stores, and failed 126 calls.

**Test** `LongBacklogTest#andWhileTheSameUpdatesDrainAtManyActors` failed before the shared window. No update fails now, and the longest wait is 1.2 s. `LongBacklogTest#theHomeRegionsPlayersAreServedWhileABacklogDrains`, which first showed it, failed before and passes. It was not tried with real processes.

**Cost** One actor's verdicts are limited to about 1 MiB for each round trip to the store.

**Attacked** By reading only. The window always opens again, and brings the next slice.

**Found by** The reviewers of `675720e5`.
