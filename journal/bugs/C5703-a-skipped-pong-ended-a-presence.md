# C5703. A live player left because his client skipped a pong

**Fixed.**

**Showed** A client answered only the latest of the pings that it had read together, as RFC 6455 allows. After one stall of 5 s, `left` ran, and the socket was later closed.

**Cause** The node wanted the pong of the beat's own ping, and sent no other until it had that. A marker's pong did not count for it.

**Fix** Each beat sends a ping, and every ping bears the number of the latest beat. A pong with that number shows life at once, and any other frame at the next beat.
To let a marker's pong stand for the pings before it would not do: some libraries drop the later ping, and answer the earlier.

**Test** `SocketPulseTest#aClientThatAnswersOnlyOneOfSeveralPingsGoesOnShowingLife`.
