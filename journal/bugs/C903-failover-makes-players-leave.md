# C903. A silent node makes its watching players leave, and join again 35 s later

**Open.** No fix has been tried.

**Found by** A test of the clients from outside. The cause is from reading.

**Class** other promise. One ordinary fault.

**Promise** docs/watching.md: "a second device, a page's reload or **a failover causes neither**."

**Takes** the node that holds a player's socket is paused. The TypeScript client has default settings and all three addresses, and only watches.

**Expected** no `left`. **Got** `left` after 8 to 11 s in seven of nine rooms (C907 hides it in the other two), and `joined` again at 44 s. The client is on the dead socket until then.

**Cause** the lease is 12 s (core/effects/ActorPresence.java), but a client whose watches have a value counts as idle, and probes only after 45 s (clients/typescript/src/connection.ts, requests.ts). By reading, C# does the same (Wire/Connection.cs). One liveness check of a few seconds for sockets with presence would mend this and C902.

**Test** `./tern bugs C903` is expected to fail.
