# C902. A player whose link went silent stayed present, behind a proxy for good

**Partly fixed** for every client that answers pings, as RFC 6455 demands.

**Found by** A test of the clients from outside.

**Showed** A TCP proxy dropped both directions, and the client was killed. After 200 s he was still present.

**Cause** The node renewed the watch for its socket, with no sign of life from the client. TCP notices nothing while a proxy, or the kernel of a suspended game, acknowledges.

**Fix** `SocketPulse` sends a WebSocket ping every 4 s to a socket that watches presence. Each renewal and each report says how long ago the last sign of life was, and the lease counts from that.

| rejected | why |
| --- | --- |
| Close a silent socket, and let the lease run out | The two waits add up to more than 12 s. |
| Have the clients send pings of their own | Released clients do not, and a browser stops the timers of a hidden page. |
| Demand pongs of every client | The protocol's page never asked for them, and clients that are written by hand would be made to leave while they watch. One that ignores the ping before its greeting is judged by its connection alone, as before. |

**Cost** A present socket's lease is written every 4 s, where it was 5. In wire format 7, `Await` has an `Audience`, and a report has the silence.

**Left** A client that answers no ping sends the same whether it lives or not, so ending its presence would end that of live ones too. `SocketPulseTest#aClientThatHasNeverAnsweredAPingDoesNotStayPresentForGood` is expected to fail.

**Test** `SocketPulseTest`, and `PresenceTest#aGatewaysClientLeavesTwelveSecondsAfterItsLastSignOfLifeAndJoinsWithTheNext`.
