# C4001. A watch of a query that read the clock was up to two minutes old

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** A shop opened by `Instant.now()`. A query said so at once, while the watch said "closed" 40 s later, to new watchers too.

**Cause** A quiet query was evaluated only every two minutes, unless it had called `Context.now()`. Tern cannot see other clocks.

**Fix** Every watched query is evaluated every 5 s. To look for other clocks in woven code was rejected, since a library or a service can read one too.

**Cost** The saving of [that shortcut](../real-players.md#an-idle-player) is gone. It was 2.8 µs of CPU a second for each idle player who watches, and was not measured again.

Since then, a query that the compiler [proves to read no clock](../watch-leases.md) is not evaluated while it is quiet.

**Test** `WatchTest#aQueryThatReadsAClockOfItsOwnIsEvaluatedEveryFiveSeconds` fails without the fix. It replaces a case that demanded the shortcut.
