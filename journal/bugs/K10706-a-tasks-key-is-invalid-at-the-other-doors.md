# K10706. A Java task's key is invalid over HTTP and on a socket

**Fixed.**

**Found by** a test of a secured cluster, and of the tools that deploy and repair, from outside.

**Showed** In a secured cluster, a player's Java client was left in doubt of a task. He repeated it with the key of that `InDoubt`, over HTTP and on a socket.
Both said `invalid`, which means that nothing was applied, though the task had run. The Java client's own repeat got the outcome, and a key of the caller's own holds at every door.

**Cause** `GuardedCaller.needsScope` took the key for a name.

**Fix** A gateway parses the `TaskKey`, and makes the call that the Java client's own connection would have: under the subject's scope, within a player's limits, and with no floor for his task to lend.

**Cost** None for other calls.

**Test** `TaskKeyAtGatewayTest` repeats through each door, and with another player's token.
