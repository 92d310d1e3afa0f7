# E1. A backlog of sound letters stalled every node of a region

**Showed** One update sent 2,000 letters of 5 ms each. They were never applied, and 2,635 of 3,458 calls of other actors failed.

**Cause** A whole delivery had its turns in one turn of the loop, which lost its shards meanwhile. The next owner did the same. So did eight letters each for 250 actors, or as many reminders.

**Fix** A pass over one actor's letters ends after 20 ms, and their senders send the rest again. All the actors of a loop also share one `EffectTimeSlice`: after 20 ms of letters, reminders, timers and their saves,
the rest wait for a later turn. A single run cannot be cut short, so after a long one they wait for as long as it overran, up to 300 ms.

**Test** `LetterBacklogTest` has those three backlogs, and each fails without the fix. In the first case, run again on three nodes, all 2,000 were applied, and all 3,483 other calls were confirmed within 55 ms.

**Cost** A slow receiver is sent its remaining letters again after each slice. Letters of over 40 ms each get as little as half of a loop, and delay its other letters. The throughput of cheap letters was not measured.

**Attacked** By reading: the first of each pass always runs, and letters keep their order when the rest are refused. Nothing was found.

**Found by** The reviewers of `675720e5`.
