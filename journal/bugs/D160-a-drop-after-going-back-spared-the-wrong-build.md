# D160. After going back, a drop spared the wrong build

**Showed** A build moved gold to coins. The old code was built again and rolled out, and then the mover again. The drop stopped the mover, and let the old code serve. What that confirmed was lost.

**Found by** a tester, on real processes.

**Cause** [D122](D122-a-build-that-moves-a-value-has-an-earlier-schema.md)'s fix spares the last build to have been recorded, and going back records nothing. The guide said to roll out a new build first, but in a cluster of one region nothing saw to that.

**Fix** The rule for several regions holds for one too: a drop waits until the topology says that every host runs the last build, and says why. A first fix asked only what the node had last served with, which one with an empty data folder does not know.

**Test** `LongAbsentBuildTest#aDropWaitsAtANodeThatHadGoneBackToABuildWhichIsNotTheLast` and `#andAtOneThatDoesNotRememberItsBuild` fail without the fix.

**Cost** Such a drop waits for one more rollout. `tern check` and `tern upgrade` apply the node's own rule, wait 30 s for the cluster to note a finished rollout, and then refuse the build with no node stopped (`SchemaChangeIT#aDropThatWouldWaitForARolloutStopsNoNode`). In a cluster of one region too, each rollout changes the topology once more, and going back waits for the directory.

**Left** Once, a drop that came within two seconds of going back passed the check, and its node then waited. The build before had run for two seconds too. We infer that the region was for a moment still recorded as up to date. The test now sees the check pass before it goes back.

**Attacked** On real processes, the drop of the first case waited, and `/readyz` said why. `tern check` did not yet foresee that wait, and `tern upgrade` stopped the only node and failed after three minutes. In another run, a new build of the mover after going back let the drop through, and going back across it and forward again lost nothing. That attack was on the first fix.

**Attacked, by reading** No hole was found in the second fix. An older build does not serve while the topology says that its region runs the last one, and the directory orders that correction and the drop. If the drop comes first, the older build is judged against it before it is let in.

**Test of what is left** It did not reproduce in the simulator. `LongAbsentBuildTest#aCheckForeseesThatWaitHoweverBrieflyTheLastBuildRan` goes back after 0 to 2 s, and passes:
once the node is ready, the directory's topology forbids the drop. So the inference above is not borne out. That case does not cover how `tern check` fetches the topology, which takes real processes.
