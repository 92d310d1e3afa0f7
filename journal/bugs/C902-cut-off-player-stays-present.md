# C902. A player whose link went silent stayed present, behind a proxy for good

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** A TCP proxy dropped both directions, and the client was killed. After 200 s he was still present.

**Cause** The node renewed the watch for its socket, with no sign of life from the client. TCP notices nothing while a proxy, or the kernel of a suspended game, acknowledges.

**Fix** `SocketPulse` sends a WebSocket ping every 4 s to a socket that watches presence. Each renewal and each report says how long ago the last sign of life was, and the lease counts from that.

| rejected | why |
| --- | --- |
| Close a silent socket, and let the lease run out | The two waits add up to more than 12 s. |
| Have the clients send pings of their own | Released clients do not, and a browser stops the timers of a hidden page. |
| Judge a client that has never answered a ping by its connection alone | It was so at first, and such a client stayed present for good. |
| Admit presence only after a pong | A client that calls often shows life without one. |

**Cost** A present socket's lease is written every 4 s, where it was 5. In wire format 7, `Await` has an `Audience`, and a report has the silence.

**Every client is held to it.** One that answers no ping, against RFC 6455, and sends nothing else leaves after 12 s. `SocketPulseTest#aSocketIsClosedAfterAMinuteOfSilence` holds that.

**Test** `SocketPulseTest`, and `PresenceTest#aGatewaysClientLeavesTwelveSecondsAfterItsLastSignOfLifeAndJoinsWithTheNext`.
