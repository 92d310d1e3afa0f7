# U2004. Widening a number in a presence query's record made its watchers leave

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** After the rollout, a player who still watched had joined twice and left once, and the room no longer had him.

**Cause** Nodes of the two builds encode his arguments differently, and a lease was named by the bytes.

**Fix** That of [X908](X908-equal-arguments-are-present-twice.md). The actor's host names a lease by the values as its own build reads them.

**Test** Those of X908.
