# X907. A run of up to 256 updates counts as one call against a player's rate

**Open.** No fix has been tried.

**Found by** A test of limits and tokens from outside. The cause is from reading.

**Class** security (a stated limit).

**Promise** security.md, threat model: a player can "call what is allowed 60 times a second on each node". (The table of limits says "messages of the Java client".)

**Takes** the unchanged Java client with a player's token, and a multi-instance actor.

**Expected** about 60 a second. **Got** 75,500 confirmed updates in 11 s, and 48,500 in 14 s.

**Cause** runtime/transport/.../ClientPeer.java charges 1 for a message, and a `CallMessage.Run` holds 256 calls. AuthorizedConnection.java `screenRun` charges no rate.

**Test** `./tern bugs X907` is expected to fail.
