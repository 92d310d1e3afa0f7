# M35. In a cut-off region with thousands of cold copies, calls ran out of time

**Showed** A cut-off region took an update for each of 20,000 new actors, at 500 a second. Half of them timed out, and so did half of the later reads of those actors. That breaks promise 5.
The fix of [M4](M4-many-copies-fill-the-heap.md) made it worse, since a dormant copy whose sequencer is unknown is cold again each time that it wakes.

**Cause** A cold copy holds its calls for 0.9 s, but only its next chore let them go. With thousands of copies asking for their sequencers, a round of chores takes seconds.

**Fix** While the host has many chores, a copy that holds calls looks at them every 100 ms on a timer of its own.

**Test** `CopyMemoryTest#callsDoNotRunOut*`. It failed before. In the first case no call timed out now.

**Cost** Those timers. In that case, with 128 MiB for the host, about as many updates were accepted as before, 8,400. The rest were now refused for lack of memory, since such copies take several rounds to fall dormant.

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [M4](M4-many-copies-fill-the-heap.md).
