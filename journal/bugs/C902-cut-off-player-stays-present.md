# C902. A player whose link goes silent stays present, behind a proxy for good

**Open.** No fix has been tried.

**Found by** A test of the clients from outside. The cause is from reading.

**Class** wrong answer. One ordinary fault.

**Promise** docs/watching.md, Presence: "`left` runs 7 to 12 s after the last such watch, in any region, is closed **or cut off**."

**Takes** a WebSocket player whose connection stops carrying bytes with no FIN or RST, as when a phone loses its network. The script drops both directions in a TCP proxy, and then kills the client.

**Expected** `left` within 12 s. **Got** none after 200 s; the confirmed state still has him present.

**Cause** the node renews the watch, and so the lease, on the socket's behalf every 5 s (core/caller/ClientWatches.java, core/watch/PresenceReporter.java), with no sign of life from the client. A socket with a `heartbeat`, which both clients ask for, is never closed for silence (server/http/SocketConnection.java). Only `TCP_USER_TIMEOUT` ends it, which never fires while a proxy, or the kernel of a suspended game, acknowledges. With no proxy and packets really dropped, it should take 60 to 112 s; that is by reading, and was not run.

**Test** `./tern bugs C902` is expected to fail.
