# P-15. An HTTP client that shuts down its sending side loses its large responses

Open, and not tried. [docs/http.md](../../docs/http.md#connections) admitted it as a known flaw, but no list of bugs had it.

**Showed** Pipelined requests are to be answered in order (R28 of [the promises](../../audit/promises/PROMISES.md)). A client sent six calls whose responses have 2 MiB each, shut down its sending side, and read.
It got one or two of them whole, and then a closed connection. The calls are run all the same. No answer is wrong, and responses that fit the socket's buffers arrive.

**Cause** By [the transport's journal](../transport.md#what-failed), Netty's epoll channel cannot wait for room to write once its peer has half closed. `HttpConnection` closes the connection when a write fails. This was not traced again.

**Fix** None yet.

**Test** `HalfClosedClientTest`, which is marked. It failed in 10 of 10 runs, and passed when the client ended with a last request in place of the shutdown.
