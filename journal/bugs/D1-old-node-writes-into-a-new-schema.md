# D1. A node wrote into the PostgreSQL schema that had replaced its own

**Showed** A schema was dropped under an idle node, and a new store was founded under its name. Both nodes then confirmed updates, and after a
restart 200 of 200 players of the new cluster had the old one's gold.

**Cause** The store's identity was checked once for each connection, and statements find their tables by name. The old node's batch took
the number of the new one's, which was then skipped as a repeat.

**Fix** All five statements have the condition `Database.STILL_FIT`, which fails them before they do anything. It also covers a renamed
schema, and a server whose `fsync` is turned off under an open connection, which had the same cause.

**Test** `PostgresOpenConnectionsIT`. Its cases of writing and fencing failed without the fix. Those of reading and of `fsync` were written
after it. The script on real nodes now finds nothing lost.

**Cost** One more row is read by each statement; that was not measured. The first failure of a connection is logged as a division by zero, and the next says why.

**Attacked** The cases of reading and of `fsync` were seen to fail with their parts of the condition taken out. Reading the five statements found no way round it.

**Found by** The reviewers of `675720e5`.
