# M74. A stand-in refuses a client that has lately updated its actor

**Mended in part.** The fix of [M70](M70-a-stand-in-shows-an-overtaken-update.md) brought it.

**Showed** A Java client updates an actor, whose copy is then evicted, and the region's store goes away. The client's next update is refused, though it has a new key and is the client's newest (promise 5). Before that fix it was served.

**Cause** A mark's note says that the mark exists, and not how high it is. So every update of that stream might have been overtaken.

**Fix** A shard keeps in memory how high the marks are that it has raised in the last 20 minutes, by a hash of the stream (`RecentClients`). An update above that is taken, whatever the notes say.

**Left** For 20 minutes after a shard has moved, the heights of its earlier marks are not known, and the notes decide as before. They also do for a stream whose hash, one of 128, is shared by another with a higher serial.
This could be mended by storing each stream's height in every commit, or by asking the caller whether its update is still its newest. Neither was built. M70 was a wrong answer, so its fix stays.

**Weighed** Both ways change a format, one what is stored and one what is sent.

**Test** `StandInTest#aClientThatHasLatelyUpdatedTheActorIsServedUnlessItWasOvertaken` failed before, and passes. `#soItIsAfterTheShardHasMoved` is expected to fail.

**Cost** A look-up in a small table for each update of a Java client, and up to about 6 KiB for each shard.

**Attacked** By reading: every stored mark is raised where its ceiling is, also for what a stand-in hands over. Streams that share a slot, and a serial that is made up, can only raise a ceiling, which refuses as before. The loaded copy judges each update again. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [M70](M70-a-stand-in-shows-an-overtaken-update.md).
