# K903. One reconnection in a cut stalled a game that had many tentative updates

**Fixed.**

**Found by** A test of a secured cluster from outside.

**Showed** A C# game with 900 pending updates lost its connection. The calls of the next 5 s ran out of time, also at the player's own account.

**Cause** The client follows all its receipts on the new socket, and `SocketThrottle` charged each as a call. So it was with resumed watches, and with the TypeScript client.

**Fix** Both count against the bound of [K902](K902-a-java-player-is-throttled-by-his-own-receipts.md), which has room at once for all that a socket may have open. That mends released clients too.
If a connection keeps breaking, both clients take up 100 a second.

**Test** `RateLimitsIT#norAreTheReceiptsThatASocketTakesUpWithinABoundOfTheirOwn`, and "a connection that keeps breaking…" in each client.
