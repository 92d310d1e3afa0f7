# U10. A slow name lookup stops a loop for 5 s

**Showed** One seed is given by name and is down, and the name server takes 5 s. Of 740 calls, 60 took over 2 s and 99 failed (promise 2). It recurs whenever the
JVM's cache of names runs out.

**Cause** `ConnectAttempt` lets Netty resolve the name, which it does on the loop.

**Fix** `NameLookups` resolves a name on a thread of its own, one at a time for each name, and the dial then goes on in its loop. The proxy's name goes the same way, and so do the dials of the store and of the Java client.

**Test** `NameLookupsTest`, which needs the new seam, and so cannot be run on the old code. The first case, rerun: none of 735 calls failed, and the worst took 67 ms.

**Cost** A thread is started for each dial of a name.

**Attacked** `NameLookupsTest` hangs, and so fails, if the name is looked up on the loop. By reading, nothing else was found.

**Found by** The reviewers of `675720e5`.
