# E10511. A promoted region that had left kept its sockets, and said that it was ready

**Fixed.**

**Found by** a test that built and ran a game from outside, as a studio would.

**Showed** After a promoted region had left, its nodes ran on in their holder. `/readyz` was 200, though new sockets were refused.
If shared updates were under way and the holder paused for 5 s, every call there failed too. Open watches went stale and never ended, and friends saw the player offline.

**Cause** There were two, and both held for any region that leaves. Its holders end their guest stores, but its plan still named them. So after its next write, `StandbyGate` held all that it sent abroad, for good. And neither the sockets nor `/readyz` looked at the region's standing.

**Fix** The change of topology that ends a leave also turns the region's standby off, which opens the gate. Each gateway then ends its watches with the reason, and closes its sockets within 8 s. `/readyz` says that the region has left.
The nodes still run and pass calls on, since only they tell an operator that the leave is done.

**Cost** A balancer drops those nodes, so the request that reports on a leave must go to a host itself.

**Test** `LeftRegionGateTest`, for which the simulator now ends such guest stores too, and the end of `StandbyIT`.
