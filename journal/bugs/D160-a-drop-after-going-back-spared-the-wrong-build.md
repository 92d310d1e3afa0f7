# D160. After going back, a drop spared the wrong build

**Showed** A build moved gold to coins. The old code was built again and rolled out, and then the mover again. The drop stopped the mover, and let the old code serve. What that confirmed was lost.

**Found by** a tester, on real processes.

**Cause** [D122](D122-a-build-that-moves-a-value-has-an-earlier-schema.md)'s fix spares the last build to have been recorded, and going back records nothing. The guide said to roll out a new build first, but in a cluster of one region nothing saw to that.

**Fix** A node does not record a drop if it last served with any build but the last. It waits, and says why.

**What is left** A node with an empty data folder does not know what ran before. Only the topology could tell it, as it does with several regions. That would hold up every drop until the region had recorded its rollout, and was not tried.

**Test** `LongAbsentBuildTest#aDropWaitsAtANodeThatHadGoneBackToABuildWhichIsNotTheLast` fails without the fix. `#andAtOneThatDoesNotRememberItsBuild` is expected to fail.

**Cost** Such a drop waits for one more rollout.

**Attacked** On real processes, the drop of the first case waited, and `/readyz` said why. `tern check` does not foresee that wait, and `tern upgrade` stopped the only node and failed after three minutes. In another run, a new build of the mover after going back let the drop through, and going back across it and forward again lost nothing.
