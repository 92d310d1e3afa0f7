# K905. With 400 idle watches, a player's Java client could make no call

**Fixed.**

**Found by** A test of a secured cluster from outside.

**Showed** With no fault, 29 of 30 calls ended in doubt, and 20 watches never got a value.

**Cause** The client renews each watch every few seconds, and `ClientPeer` charged each renewal as a call.

**Fix** Requests for a watch's value have a bound of their own, which the client keeps to, as in [K902](K902-a-java-player-is-throttled-by-his-own-receipts.md). So busy watches no longer use up a player's calls either.
The first request of a watch counts there too, since after a failover a node cannot tell it from a renewal.

**Cost** A hostile player may send 1,000 such requests a second, for the 2,000 watches that he may have on a loop. An honest client gets about 660 values a second, and skips ahead beyond that.

**Test** `RateLimitsIT#aJavaClientsWatchesAreNotCountedAsItsPlayersCalls`.
