# S21. A group that restarted waited for ever for its own members, if `store.seeds` spelled them otherwise

**Showed** Three nodes at `127.0.0.1` listed each other as `localhost`. After a restart of all three, each waited for all three names, its own too. [S5](S5-old-disks-and-a-move.md)'s fix brought this; before it, only groups of under three members waited so.

**Cause** The guard waited for an answer from each seed as it was spelled, and a replica answers under its own address.

**Fix** A node that is asked who it is also says how it spells its address, and the guard waits for that one.

**Test** `SeedsIT`, the case that showed it, fails without the fix and passes with it.

**Cost** The answer has one more field at its end, which older nodes overlook. A seed that names an older node under another name is still waited for, until that node is upgraded or the list is corrected.

**Attacked** By reading: a name for the node itself, a name whose answer has lapsed, and older nodes. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [S5](S5-old-disks-and-a-move.md).
