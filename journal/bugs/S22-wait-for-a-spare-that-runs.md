# S22. One empty disk beside restarts could leave a group waiting for ever for a spare node that was running

**Showed** An emptied member and a laggard were catching up from the third when it restarted. They then waited for a new node in `store.seeds`, which ran and had no replica. Only an operator could end that. [S5](S5-old-disks-and-a-move.md)'s fix brought this.

**Cause** A replica that loses its leader before it has caught up needs the guard again, and so a fresh denial from each listed node. But its node asked for those only until the replica was first admitted, and they lapse after 3 s.

**Fix** A node asks for as long as one of its replicas has neither caught up nor a leader.

**Test** `ListedNodesTest`, the case that showed it, fails in 4 timings of 10 without the fix, and passes with it.

The new messages moved the timings of `StoreRegressionTest.aLoneMemberThatRestartsDuringItsHeirsElection…`, which failed in its staging: it cut a link 3 ms after a move's first step, and in one seed the second step had been sent by then. It now cuts as soon as the first has arrived, within the same 3 ms. It still fails if a leaver keeps its last step.

**Cost** A node with such a replica asks its neighbours once a second.

**Attacked** The fix by reading, and nothing was found. The changed test is as strict: with `store-leaver-applies-its-removal` planted, it fails in the same seed and at the same assertion as it did on 675720e5.

**Found by** A reviewer who was trying to break the fix of [S5](S5-old-disks-and-a-move.md).
