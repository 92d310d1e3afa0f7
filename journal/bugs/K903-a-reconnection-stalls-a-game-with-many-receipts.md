# K903. One reconnection in a cut stalls a C# game that has many tentative updates

**Open.** No fix has been tried.

**Found by** A test of a secured cluster from outside. The cause is from reading.

**Class** other promise (promise 5: a cut-off region "keeps serving tentative reads and updates"). It mends itself.

**Takes** a secured cluster, a cut, 900 or more pending updates made within the rate, and one lost connection. With 600 no call failed.

**Expected** two calls a second are served. **Got** those of the next 5 or 6 s run out their 10 s and end `InDoubtException`, also at the player's own account.

**Cause** clients/csharp/src/Wire/Session.cs follows all receipts at once, ahead of new calls, and server/http/SocketThrottle.java charges each against the 60 a second.

**Test** `./tern bugs K903` is expected to fail.
