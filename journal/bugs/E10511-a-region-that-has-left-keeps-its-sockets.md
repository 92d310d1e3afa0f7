# E10511. A promoted region that has left keeps its sockets, and says that it is ready

**Open.**

**Found by** a test that built and ran a game from outside, as a studio would.

**Showed** After a promoted region has left, its nodes run on in their holder. `/readyz` is 200, though new sockets are refused.
If shared updates were under way and the holder paused for 5 s, every call there fails too. Open watches go stale and never end, and friends see the player offline. Without those two, that came in one run of six.

**Cause** `GuestStores.wanted` keeps the guest, and `NodeOperations.routingGaps` ignores that its region is gone.
Its standby has ended, so `StandbyGate` seems to hold all output after the next write. That part was not traced.

**Left to try** No fix was tried. Close the sockets and fail `/readyz` once the region has left, and dismiss the guest after a while.

**Test** `./tern bugs E10511` is expected to fail.
