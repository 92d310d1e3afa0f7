# C11104. While each commit of PostgreSQL takes over 1.5 s, no update gets a verdict

**Open.**

**Found by** a test of the clients and connectors from outside.

**Showed** With a synchronous standby that was 1.7 s late, five tentative updates had no verdict after 60 s, though the database made 49 commits meanwhile. They were confirmed once the standby was quick again.
At 1.2 s, all were confirmed within 7 s. So they were on Tern's own store, with syncs of 1.7 s.

**Cause** `PostgresRequest` fails a commit after 1,500 ms, and drops its late success. `CommitPipeline` sends it again, and the repeat times out in its turn.
Meanwhile the pipeline is `draining`, and seals nothing new.

**Left to try** No fix was tried. Do not time out a commit that is under way on a live connection, or let a late success settle its flight.

**Test** `./tern bugs C11104` is expected to fail. It needs PostgreSQL.
