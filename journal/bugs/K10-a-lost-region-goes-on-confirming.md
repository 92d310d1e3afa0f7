# K10. A region that was declared lost, but is only cut off, goes on confirming

**Shows** A cut-off region is declared lost, and its actors are restored elsewhere. Both sides then confirm updates of one actor. Those of the cut-off side never reach the cluster.
It takes an operator who runs `tern lose --accept-data-loss` without the runbook's first step, which is to keep clients away from the region.

**Cause** A region confirms by its own store alone, and no word of its loss can reach it.

**Tried** A lease of 10 minutes from the directory, without which a host refused every call of an actor that it owned, and a restore that waited 11 minutes. The marked case then passed.
But a region that was merely cut off stopped confirming after 10 minutes, or at once if it restarted (`aRegionThatIsOnlyCutOffGoesOnConfirming` failed, and so did `SilentDirectoryTest`).
By the same rule, 10 minutes without the directory's majority would stop every region. The lease was taken out: it made an ordinary partition break a promise, to guard against one mistake of an operator's.

**Why no fix keeps the promises** Take three runs. In A the west is cut off and nothing more happens. In B it is cut off, declared lost and restored. In C it is destroyed, declared lost and restored.
The west receives the same in A and B, and the other regions the same in B and C. A destroyed region can be restored, so in C, and therefore in B, the restored actors serve from some time on.
A cut-off region serves the actors that it owns however long the cut lasts, so in A, and therefore in B, the west confirms after that time. Only something outside Tern, such as stopping its machines, tells B from C.

**What helps** `tern lose` refuses a region that answers. What the cut-off side confirmed is no longer out of reach: `tern backup --stopped` [reads its disks](S9-the-third-disk-is-useless.md). Before the restore,
that backup saves it all. Afterwards it can be restored into a cluster of its own, and looked at.

**Test** `SafeguardsTest#aRegionThatIsOnlyCutOffConfirmsNothingOnceItsActorsLiveElsewhere` is expected to fail.

**Attacked** By reading. The three runs show that no fix lets a cut-off region confirm for ever. But none of the five promises asks for that: the fifth is about tentative calls, and a region
that [restarts while cut off](K7-disks-that-go-back-together.md) already confirms nothing. So a fix exists, and its price is availability: a lease that stops only confirmations, and that an operator may extend as with `tern vouch`. That form has not been tried.
