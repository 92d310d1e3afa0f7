# P-15. An HTTP client that shut down its sending side lost its large responses

**Showed** Pipelined requests are to be answered in order (R28 of [the promises](../../tests/promises/PROMISES.md)). A client sent six calls whose responses have 2 MiB each, shut down its sending side, and read.
It got one or two of them whole, and then a closed connection. The calls were run all the same. `docs/http.md` admitted it as a known flaw, but no list of bugs had it.

**Cause** Once its peer has half closed, a socket with nothing to write waits for nothing. Netty 4.2.21 then takes it out of epoll, but remembers it as being in. When the socket later had to wait for room to write,
Netty asked epoll to change an entry that was not there. That failed the write, and `HttpConnection` closed the connection.

**Fix** `LastingRegistration` keeps every socket in epoll until it is closed.

**Test** `HalfClosedClientTest`, which first showed the bug. It failed in 10 of 10 runs without the fix, and passes with it.

**Cost** None. A half-closed client that does not read now holds its responses as any slow reader does, within the same limits.

**Attacked** By reading, with Netty's compiled code: a reset while the socket waits for nothing, a socket that has yet to connect, and a hang-up that `ClosePacer` holds back. None spins the loop or loses an event.

**Found by** A test that failed now and then, which the tester who ran the check of the promises counted as a breach.
