# T702. In some standby seeds, two change feeds end at different versions

**Open.**

**Showed** Nine of the 8,000 seeds from 88000000 failed `ChangeFeed`, and nothing else: 88000651, 88002741, 88002811, 88003851, 88005226, 88007311, 88007401, 88007581 and 88007941.
In the four whose difference we saw, the old consumer was one version ahead of the new one for a few purses.

**Cause** Probably the check. `StandbySimulation.checkFeed` ends the new consumer first, and does not wait for unfinished tasks or trades.
In the trace of the first seed, the two purses that differ were both changed one second before the end, in a region that was never promoted. The other eight were not traced.

**Fix** None yet. Wait until the economy is still, and replay all nine.

**Test** `./tern sim --kind standbys --seed 88000651`, on `e819f399`.
