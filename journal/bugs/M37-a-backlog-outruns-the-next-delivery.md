# M37. After a partition, a backlog was rejected if its letters were for a receiver that had been failing

**Showed** During a cut, a shared actor sent one letter to the far side. That side accepted 30 updates which each sent the same receiver 200 kB. After the cut five were confirmed, and then came rejections for lack of room.

**Cause** A receiver counted as failing until its next delivery succeeded, which may be seconds after the cut ends. The backlog came sooner, so [M18](M18-backlog-of-letters-was-rejected.md)'s wait was given up at once.

**Fix** When a batch lacks room, failures that began before any region's last return are forgotten, and those letters leave again at once. A sender does not know where its receivers live, so this holds for all of them.
A batch from a region that still counts as out of reach is such a return too, since a backlog can outrun the heartbeat.

**Test** `SharedOutboxTest#soItIsThoughItsLettersAreForTheReceiverOfThatOne` failed without the fix. `#soItIsThoughTheRoomWasFilledDuringTheCut` ends the cut at six different moments,
and `#aReceiverThatStaysOutOfReach*` shows that the wait ends. All are simulated; nothing was run with real processes.
That a backlog can outrun the heartbeat is by reading: with that part taken out, the cut still ended well at 20 further moments.

**Cost** If a receiver is still failing, a shared actor whose room is full waits for about 15 s once more after each return of any region. While one keeps coming and going, that can be so for each batch that lacks room.

**Attacked** By reading, and nothing was found. A fresh start changes only when a channel is due, never its letters, their numbers or the rule of one delivery at a time.
Failures are forgotten only before a wait begins, so each wait still ends after six more of them.

**Found by** A reviewer who was trying to break the fix of [M18](M18-backlog-of-letters-was-rejected.md).
