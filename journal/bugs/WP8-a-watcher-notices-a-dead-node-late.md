# WP8. A client that only watched noticed a dead node after 45 s

**Fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** A player whose node froze saw an old value for that long, though the failover took two seconds.

**Cause** To save CPU, the TypeScript and C# clients took a watch that had a value for one that is owed nothing.

**Fix** An open watch counts as an answer that is owed, so a silent node is pinged after 2.5 s and given up after 5. A faster heartbeat from the node would cost it less, but would not fit a client's own `silenceMs`.

**Cost** A ping and its answer every 2.5 s, for each socket that watches and is pushed nothing. That was one message in 40 s. The CPU was not measured again; [the earlier figures](../real-players.md) are for the same pings.

The node has since been given [such a heartbeat](../full-gateways.md), at the length that the client asks for.

**Test** "gives up a node that froze in seconds, if it watches" in `players.test.ts`, and `AWatcherGivesUpAFrozenNodeInSeconds` in C#.
