# G2. A player's 2,000 moves killed the loop of every node, and the processes lived on

**Showed.** After the moves, one call as a new client ended `tern-loop-0` of each host in turn. No process ended, so none was replaced.

**Cause.** `ClientTableOverflow.search` called itself once for each recent move, and overflowed the stack. Logging that at the deepest frame seems to have broken
a class of the logger for good, so the next attempt to log threw out of the loop. Netty and the handler of uncaught exceptions only tried to log that.

**Fix.** The search is a loop. The logger's classes for exceptions are initialized at start. And whatever the cause, a node now halts with code 5
when a loop, the acceptor, the watchdog, the watcher of the heap or a line to PostgreSQL dies (`DeadThreadExit`). It says so on standard error, not through the log.

**Test.** `EndlessGrowthTest.theStackOfANewClientsCallDoesNotGrowWithTheActorsMoves` and `DeadThreadExitTest`. Both fail without the fix.
The first case, rerun: 2,500 moves, no overflow, and 40 of 40 others confirmed.

**Cost.** None. Moves are not limited: a new client of an actor still costs one lookup in a filter for each move of the last 20 minutes.
The region that once got no new coordinator after that loop had died is not explained, but such a node no longer lingers.

**Attacked.** By reading: the search ends at the same term as before. The lines to PostgreSQL catch what a query can throw, and end quietly when closed, so a stop gives no code 5. Nothing found.

**Found by** The reviewers of `675720e5`.
