# L24. An update that took seconds was never decided

**Showed** In the simulator, one update of a multi-instance actor took its sequencer 2 s. After 30 s it had no verdict, and shards had been opened 4,598 times. It needs `host.run_limit_ms` far above its default.

**Cause** A stint began on the loop, so the host lost its shards before it could commit. The copy sent the update again, and the same happened to the next host.

**Fix** With a limit above 550 ms, sequencers order all updates beside the loop.

**Test** `CostlyOrderingTest#anUpdateThatTakesSecondsIsDecided` fails without the fix. It now sets the long limit, and also demands that no shard moves. The simulator used to charge work beside a loop to the loop, and no longer does. No real node was tried.

**Cost** Under such a limit each batch goes to another thread and back. A run of seconds at a copy, or of a single-instance actor, still costs its loop its shards.

**Attacked** By reading. Its test is as strict as before for the only limit that allows such an update. The simulator still delays what follows from work beside a loop.

**Found by** A reviewer who was trying to break the fix of [L21](L21-the-throttle-refused-regions-that-kept-up.md).

**Test of what is left** `CostlyOrderingTest#norDoesOneThatTakesSecondsAtACopyMoveAShard` is expected to fail.
