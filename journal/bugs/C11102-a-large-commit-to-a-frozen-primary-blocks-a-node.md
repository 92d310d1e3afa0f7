# C11102. A large commit to a frozen PostgreSQL primary blocks its node's commits for good

**Open.**

**Found by** a test of the clients and connectors from outside.

**Showed** The primary froze while nine actors saved 7 MB each, and its synchronous standby was promoted. All of 30 small updates were still refused when two runs gave up, after 160 and 214 s.
Each node's `tern-postgres-commit` thread was in a socket's write, and `/readyz` was 503. With small saves, all were served after 38 s.
With one such node of three, that node lost its shards again and again, and the region served everything after 88 s. Nothing was lost.

**Cause** `PostgresDatabase.dial` relies on `socketTimeout`, which bounds only reads. `PostgresRequest` times out on the loop, but nothing closes the `ConnectionWorker`'s one connection.
It takes a commit that is larger than the socket's buffers, which are smaller on a real network. By reading, a primary that is cut off blocks the write until TCP gives up, in about 15 minutes.

**Left to try** No fix was tried. A watchdog could call `Connection.abort` once a round has made no progress for 10 s.
When one connection finds its server silent, the node could drop its others too. Each now finds out in turn, which is most of the 38 s.

**Test** `./tern bugs C11102` is expected to fail. It needs PostgreSQL.
