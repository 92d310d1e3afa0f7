# E1107. Reordered constants stranded a task that made a call for each

**A stated limit.** A task is still listed as stuck, until the order is put back, if it awaited each of those calls before the next, or has asked for two pieces of blocking work.
Halfway through such a loop, the new build asks for a call that the log lacks, and nothing shows that it will come to the logged ones. Work has only its place to be known by.

**Found by** a test of recent fixes from outside.

**Showed** A task made one update for each key of an `EnumMap`, and a deploy reordered the constants. It stayed half done.

**Cause** The log knew a call by its place among the others, and its id followed from that.

**Fix** A step of several calls holds a short hash of each. `CallNumbers` gives a call the number that its hash has there, and so its id and its answers. The step's digest still judges the whole.
That also mends a loop over a `Set.of`, whose order differs from node to node. It costs 4 bytes a call, and one more pass over the arguments.

**Test** `TaskAcrossBuildsTest#itIsFinishedIfCallsThatItMakesTogetherChangePlaces`. `#oneWhoseCallsInTurnChangePlacesIsListedAndEndsUnderTheOldOrder` has the limit.
