# M2102. A pause of his node left a player in debt, though he kept within his rate

**Fixed.**

**Found by** A test of the fix of [X907](X907-a-run-counts-as-one-call.md) from outside.

**Showed** A Java player made 50 tentative updates a second. After a pause of 3 s, 125 of them were rejected as lost over the next 6 s.

**Cause** The calls of the pause were read at once, and charged as one burst. With ten calls a second to spare, that debt held his socket up for long. Runs had hidden this for multi-instance actors.

**Fix** `ClientThrottle` charges what follows a silence as of the silence's start, and at most five seconds back. A client with a larger backlog is dropped as before, but comes back without the debt.
We wrote a pacer for the client's retries and left it out: within a deadline of 1.7 s, it would fail calls in an ordinary failover.

**Cost** A player who has been silent for five seconds can use those seconds' calls in one burst, and is not paused after it. His average stays bounded.

**Test** `ClientThrottleTest#callsThatWereHeldUpOnTheirWayLeaveNoDebt`.
