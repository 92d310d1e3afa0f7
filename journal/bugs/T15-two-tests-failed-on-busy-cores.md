# T15. Two tests failed or hung on busy cores

**Showed** At a load of about 70, `DamagedDiskTest#theScrubberMendsASnapshot…` met the end of a file that it meant to damage. `HostileClientTest#theResponsesOfAConnectionThatHasGone…` hung for 14 minutes. Each did so once.

**Found by** a developer, while mending another bug.

**Cause** Both causes are from reading. The first chose its snapshot half a second after the last write, when a later one could still replace it. The second needs 50 responses to wait behind a silent call, which a cold or late loop gives up after 1.6 s, and it then waited for ever for the next call.

**Fix** Only their preparations changed. The first waits until one snapshot is left and stays. The second tries another connection if the silent call has been answered. What they then do and demand is as before.

**Test** Those two.

**Cost** The first takes about 2 s longer.

**Checked by another** By reading. Both are as strict: the damage, the four repairs, the 50 responses and both bounds on the heap are unchanged, and only a preparation is repeated, never an assertion. `HostileClientTest` now also demands that no response has left, and fails where it hung.
Both races can be seen in the old code, though neither was reproduced.
