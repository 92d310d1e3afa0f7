# W4. A WebSocket took `minVersion`, and ignored it

**Showed.** A socket's query with `minVersion` 2 was confirmed at version 1. So a client's view could go back when it
reconnected.

**Cause.** Both doors allowed the option, and only HTTP read it.

**Fix.** A socket queries with the higher of it and what the socket was told. On an update or a watch it is `invalid`. The
TypeScript client sends the highest confirmed version that it knows of each of its last 4,096 multi-instance actors.

**Test.** `HttpServerTest.aSocketHeedsMinVersion` and "a new socket is told the version…" in `scripted.test.ts` failed
without the fix. The script that showed it passes.

**Cost.** The TypeScript client does not hear of a restore. After one, its tentative queries of an actor that went back each
wait 0.6 s, until an update or a confirmed view shows it the lower version.

**Attacked.** By reading, through reconnections, repeated keys and restores. Nothing was found.

**Found by** The reviewers of `675720e5`.
