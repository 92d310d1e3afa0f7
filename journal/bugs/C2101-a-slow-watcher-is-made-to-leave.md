# C2101. A slow watcher was made to leave and join again

**A stated limit** of [the fault model](../../docs/promises.md#the-fault-model). A client that sends nothing, and reads less than 16 KiB and 16 messages in 8 to 12 s, looks like a dead one. So does one that is not read for so long, because it has passed its rate or left 256 KiB of answers unread. It joins again with its next sign of life.

**Found by** A test of recent fixes from outside.

**Showed** A present player also watched 4 KB that changed 20 times a second, over a link of 256 kbit/s. He answered every ping as he reached it, and `left` ran again and again.

**Cause** A regression of the fix of C902. The one ping that was under way waited behind the values in the kernel's buffers, and its pong was dated by when the ping was sent. Once those buffers were full, the node did not read pongs at all.

**Fix** In an application with presence, `SocketPulse` also writes a ping with a payload after every 16 messages or 16 KiB. Its pong shows life as any message does, and is not charged to the player's quota. `SocketThrottle` reads a client that is behind until 256 KiB more wait for it.

Dating a pong by its arrival was rejected: the backlog can outlast a lease. So was a smaller send buffer, which does not bound what a proxy or the client's kernel holds.

**Cost** 3 bytes out and 7 back for each such ping.

**Test** `SocketPulseTest#aClientThatFallsEverFurtherBehindShowsLifeUntilItStopsReading` and `SocketThrottleTest`. `SocketPulseTest#oneThatReadsLessThanAMarkersWorthLooksSilentUntilItReachesAPing` shows the limit.
