# N14. A region whose holders were full stopped every other region's restart

**Fixed.**

**Found by** [The third run of the peak at full size](../where-time-goes.md).

**Showed** Two regions' standbys and spares had no disk left, in a build with a `@Survives` method. After a power cut none of the five regions confirmed anything. Deleting the standbys had all ready in 15 s.

**Cause** A region that restarts [asks the others how far they saw it commit](../witnesses.md). Their answers waited at their standby gates, which [full holders keep shut](T9001-verdicts-stop-while-standby-and-spare-lack-disk.md).

**Fix** While a gate may drop what comes, such an answer also leaves at once. The gate had done three things for it, and each is now done otherwise.

| the gate saw to it that | now |
| --- | --- |
| no region holds a mark that a promotion takes back | The answer bears no mark. It bears the epoch, which a promoted site skips by 16,384. |
| a site that has been replaced vouches for nobody, since its successor may know more | After the question has come, the directory must say that no promotion has begun (`SiteCheck`). |
| nor does a site whose disks have gone back behind its standby | A holder of each group must have shown its leader an end of that leader's own log. A full holder still answers that. |

A region's own questions still wait. So one whose own holders are full confirms nothing after its own restart, until one has room or `tern standby off` is run. That is left of T9001.
To let them pass would have it confirm on a word of its holders that may be a second old.

To ask both holders whether they are sealed would have done for the directory. But that fails whenever one of them is away, and the question would have to be asked anew for each answer.

**Cost** One flag in a leader's report. While its gate is shut and another region restarts, each host asks each group's leader, and makes a proposal that changes nothing, about once for each round of questions.

**Test** `ShutGateTest`, in virtual time. The planted bugs are `N14-*`. It was also run once on three real nodes, two of them on disks too small for guests. All were killed and started. The two regions with room at their holders confirmed marked updates, and the third did once there was room.
