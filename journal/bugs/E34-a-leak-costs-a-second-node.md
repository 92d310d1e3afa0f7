# E34. One player's leaking reminders cost two nodes

**Showed** The audit's `bad-code` failed `heap-costs-one-node`. The first of five leaking reminders ended a node, and the third ended the next, ten seconds after its player had been banned.

**Cause** A run that is stopped for memory has ended by the time that its leak ends the node, so it was not condemned. It counted as one offence of three.
Since [E12](E12-a-ban-throws-away-accepted-work.md)'s fix, only stops for memory keep a reminder from running, so the player's ban did not.

**Fix** A node that ends with a full heap within 30 s of such a stop first tells its region. That run's caller is banned at once, and his letters wait.

**Test** `QuarantineTest#aLeakThatHasCostOneNodeIsNotRunOnTheNext` fails without the fix. It is simulated. `FullHeapTest#aNodeThatEndsFirstBlames*` fails without the hook in `OutOfMemoryExit`. The audit has not been run again since.

**Cost** A node that has ever stopped a run for memory takes 300 ms longer to end. If something else filled the heap, a caller is banned for one stop, with [E32](E32-a-ban-for-memory-sets-sound-letters-aside.md).

**Attacked** Only by reading the change, which found nothing.

**Left** A node that has just started fires reminders before it is sure to know of the bans. In one run of `bad-code`, on cores overloaded five times over, the whole cluster was restarted. A held leaking reminder ran 1.2 s before its host heard of the ban, and ended that node. To have a new host ask for the bans, and hold its first alarms until it has them, was not built.

**Found by** A reviewer who was trying to break a neighbouring fix.
