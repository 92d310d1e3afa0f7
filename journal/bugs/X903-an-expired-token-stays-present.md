# X903. A player stayed present after his token had expired

**Fixed.**

**Found by** A test of bad input and limits from outside.

**Showed** 155 s after the expiry his WebSocket was open, its pings were answered, and the actor listed him.

**Cause** `SocketConnection` looked at the token only when text came or left. A ping frame kept the socket from counting as idle, and the node went on renewing its watches.

**Fix** Any frame closes a socket whose token has expired or whose key is retired. So does the look that each socket gets every 20 s. A timer for each socket would be exact for an expiry, but would not see a retired key.

**Test** `SecurityIT#aSocketThatOnlyPingsOrIsSilentIsClosedOnceItsTokenHasExpired`.
