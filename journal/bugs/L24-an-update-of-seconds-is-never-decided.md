# L24. An update that takes seconds is never decided

**Open.** It needs `host.run_limit_ms` far above its default of 400, and no wrong answer was seen.

**Showed** In the simulator, one update of a multi-instance actor took its sequencer 2 s. After 30 s it had no verdict, and shards had been opened 4,598 times. One of 1.2 s was confirmed, after 2,390.
The test's actor stalls all of the region's hosts at once, where a real one stalls one loop. It was not tried on real processes.

**Cause** By reading: a stint may begin on the loop, so the host loses its shards before it can commit. The copy sends the update again, and the same happens to the next host.

**Fix** Not tried. A sequencer could begin its stints beside the loop where the limit is longer than a host may be silent.

**Test** `CostlyOrderingTest#anUpdateThatTakesSecondsIsDecided` is expected to fail.

**Cost** None yet.
