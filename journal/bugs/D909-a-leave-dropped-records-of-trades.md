# D909. A leave dropped the records of trades that had come ahead of an actor

**Fixed.**

**Found by** a test of trades and restores from outside.

**Showed** An actor with 2,400 records was moving to a region as that began to leave. A later restore of its partners gave 682 of them no part, and printed nothing of those.

**Cause** Records beyond a megabyte go ahead of their actor. The leaver took them, refused the actor, and bequeathed only outcomes. The sender gave the heir just the remaining pages.

**Fix** A leaver bequeaths records by the same rule as outcomes: all that came from another region. The heir keeps those whose handover it has not had, so an old record never replaces a newer one in the ring.
They go before the leaver's copies are closed, so no update waits for them.

It costs a leave the time to send the records of actors that had moved there a second time.

**Test** `RestoredTradesTest#recordsThatWentAheadToALeaverReachItsHeir`.
