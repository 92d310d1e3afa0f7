# X20. A stranger could have a node read any number of bytes, uncharged

**Showed.** With no token, eight connections sent a secured node 820 MB a second, as chunked bodies without end. In chunks of one byte they took others' logins from 5 to 104 ms.
A player did the same with a huge `Content-Length`.

**Cause.** [X3](X3-past-the-rate-limit.md) charges a body once it is whole. Once a request had its response, such as 413 or 429, the rest of it was read and dropped, however long. Framing was never counted.
And a player's chunked body to a forbidden path was charged to his address, which a known token never has to pass.

**Fix.** `RequestMeter` weighs what is read before it is parsed. Past 3 MiB, or 64 KiB for a refused request, the socket is read no further, and is closed after the response. A request of more than 64 KiB
that no subject has paid for ends its connection too. A chunked request is charged by that weight. So only the limit on connections bounds what is left: about 30 MiB a second for an address.

**Test.** `RateLimitsIT.aRequestWithoutEndIsAnsweredAndReadNoFurther` and `aLargeBodyThatNobodyPaysForEndsItsConnection`. Both fail without the fix.
The first case, rerun: the sender gets rid of 28 to 50 MB a second, counting what socket buffers take, and the median of the others stays at 5 ms.

**Cost.** In a secured cluster, a client that reads only once it has sent all of such a request may get a reset in place of its 413 or 429. The request has not run.

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [X3](X3-past-the-rate-limit.md).
