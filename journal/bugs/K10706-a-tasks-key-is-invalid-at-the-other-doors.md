# K10706. A Java task's key is invalid over HTTP and on a socket

**Open.**

**Found by** a test of a secured cluster, and of the tools that deploy and repair, from outside.

**Showed** In a secured cluster, a player's Java client was left in doubt of a task. He repeated it with the key of that `InDoubt`, over HTTP and on a socket.
Both said `invalid`, which means that nothing was applied, though the task had run. The Java client's own repeat got the outcome, and a key of the caller's own holds at every door.

**Cause** `GuardedCaller.needsScope` takes the key for a name.

**Left to try** No fix was tried. Parse the `TaskKey` there, and scope its client as that of a numbered key is.

**Test** `TaskKeyAtGatewayTest#andSoIsHeOverHttpAndOnASocket` is expected to fail. The case beside it repeats through the Java client, and passes.
