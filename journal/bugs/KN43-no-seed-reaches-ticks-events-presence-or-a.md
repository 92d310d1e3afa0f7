# KN43. No seed reached ticks, events or presence, and none reaches a real standby's filling

**Partly fixed.**

**Found by** A reading of the project's own records.

**Showed** Bugs of presence, events and the calendar were found only from outside.

**Cause** No workload used them.

**Fix** `--kind rooms` does. It is a kind of its own, so that other seeds keep their paths, and its faults last up to 25 s, which is longer than a lease.
Without the fixes of A901, C904 and E906, 19 of its first 40 seeds fail. With them, 300 of 300 pass. At first no seed caught E906, since a cut seldom met a trade in a room with a watcher. Now each room has one, and four trades begin just before each fault.

**Left** No seed reaches a real standby's filling, guest stores, a dozing host, write marks, detours, or two nodes at one address, and the seeds do not demand a stand-in's answers. The rooms have only a model of sockets, and no fault has been planted against their check of ticks.

**Test** `RoomSimulationTest`.
