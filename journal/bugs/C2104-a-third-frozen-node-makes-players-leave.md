# C2104. A third frozen node makes players leave

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** Their node froze three times, 30 s apart. Eight of ten players left and joined again. It is what the fix of C903 left.

**Cause** A client cannot tell a frozen node from a large message, so it doubled its patience at each socket that it gave up, and kept that for a minute. The third wait outlasted the lease.

**Fix** The doubling is only a guess. One `silenceMs` into the next socket, the TypeScript and C# clients ping. The answer comes behind all that they asked for again. If no message took long, the guess is dropped.

To let the guess lapse after a few seconds was rejected: on a slow link, the large value may come behind many smaller ones.

**Cost** One ping after each socket that is given up.

**Test** "gives up the third node that freezes as soon as the first" in `players.test.ts`, and `AWatcherGivesUpTheThirdFrozenNodeAsSoonAsTheFirst` in C#.
