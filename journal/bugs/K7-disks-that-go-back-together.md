# K7. A store whose disks all went back together served old state as confirmed

**Fixed** where a standby, or the memory of a machine that has not rebooted, knows better. The rest is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids). The word `tern vouch`, of which this page tells, [is gone](../remedies.md).

**Showed** All three disks of a region were put back to one earlier moment, as from a snapshot of its machines. The region then confirmed a read that lacked later
updates, of an actor that had since moved to another region. So it was too with a store of one node.

**Cause** Only the members of a group checked each other's disks. When all go back, nothing in the group knows that it had come further.

**Fix** Each shard [leaves marks with the other regions](../witnesses.md), every second and with each message, and asks for them before it opens. A region that is behind one stops, and
`tern status` says [what to do](../../docs/operating/runbooks.md#a-regions-store-has-gone-back). One that has restarted and can ask nobody confirms nothing.

The region's own running hosts hold marks too, which [also serves a cluster of one region](K8-postgres-goes-back.md). A node that has no replica of the shards keeps them on its own disk, where they outlast a restart.

**What no design can mend:** a region all of whose hosts restart with its disks, if there is no other region, or for the updates of the last second or of a partition.
Take two runs of an only region. In A it loses power at noon, and starts at one. In B all its disks are copied at noon, it confirms more, and it starts at one on the copies.
Every byte that Tern can read, and the clock, is the same in both. A must serve with no operator, so B serves too. [More](../witnesses.md#what-is-left).
The same proof shows that a region which restarts cut off from all others [must wait](../witnesses.md#why-a-region-that-restarts-while-cut-off-must-wait). The wait for each single one [could be narrowed](S74-a-restart-waits-for-every-region.md).

**The last 0.3 s** of a host that died as the store went back used to be missed, though other hosts ran on. [A commit now waits until a witness with no replica holds its marks](../witnessed-commits.md).
That was first tried twice, in 20 lines, and left out because two ambushes of `PlantedBugTest` no longer caught their bugs: a host that is cut off from its witnesses can confirm nothing, fence or no fence.
`WitnessedCommitTest` and `OnlyRegionGoesBackTest.anUpdateThatWasConfirmedAsItsHostDiedIsMissedToo` show it, and the `rollbacks` seeds now excuse no update while a host runs on.

**Test** `StoreGoesBackTest`, `OldStoreIT`, and the seeds of `./tern sim --kind rollbacks`. With the checks switched off, 7 of the first's 8 cases fail, and 61 of 100 seeds. In the first case, on real processes, the read is now refused, with the reason.
`StoreGoesBackTest.theOnlyRegionOfAClusterCannotKnowIfAllItsHostsRestartToo` shows the cluster of one region, whose read lacks a confirmed update.

**Cost** [A round trip at each failover, and a small key in each batch](../witnesses.md#what-it-costs). **A region that restarts while another is out of reach now refuses its single-instance actors, and gives no verdicts,** until it has heard from all, or
is given `tern vouch`. It still serves tentative calls. Two cases of `BuildAdmissionTest`, one of `SealTest`, and the audit's `combined`, now give that word. Wire format 4 and disk format 4 changed; a shard of an older disk has no marks until it next writes.

**Attacked** Tests found three wrong answers, which are mended: [S40](S40-an-epoch-granted-again.md), [S41](S41-one-answer-vouched-for-every-shard.md) and [S42](S42-an-old-store-calls-an-update-lost.md). So is [S43](S43-the-witness-is-not-heard.md), which had been left by choice.
By reading, no sound region is stopped: only confirmed batches are marked, a deposed host's fence check fails first, backups hold no marks, a region that joins again has a new id, and clients cannot send marks.
`tern vouch` takes an admin, and lapses with most of the hosts. Reminders still ring in a store that nobody has vouched for, but their tasks and their letters to single-instance actors are refused.
The longer wait that the fix had given a case of `MissedAssignmentsTest` let its planted bug pass. The case has its old timing again, with the far region cut off, and catches that bug.

**The proofs, read again** They show that Tern cannot notice such a loss by itself. They do not rule out asking for `tern vouch` after every restart of an only region, or marking each update abroad before its answer.
The first would end a region's return from a power cut without an operator, and the second its serving while cut off. So what is left is a choice between promises.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
