# T17. A transport test took a late answer for the next one

**Showed** On starved cores, `TransportTest#onlyOtherRegionsAreReachedThroughTheProxy` found that its proxy had seen no request, though the far node had been "reached".

**Cause** The test was wrong. `Party.reach` pings every 100 ms until it hears a pong. If the first takes longer than that, two pongs come, and the second ended the next call of `reach` at once.
The same could pass a test without cause: those that reach a node again after a restart or a cut may have heard only an old pong.

**Fix** Each call of `reach` numbers its probes, and waits for an answer with that number. Its patience is as it was.

**Test** That case. It failed once before the fix, and the failure was not staged again.

**Cost** None.

**Found by** A developer, who ran the tests at idle priority under a load of 140.
