# G61. A second directory on old disks ran on, stopped the true one, and could grant a name twice

**Fixed,** also for a region that [was left alone](../remedies.md#a-region-that-was-left-alone).

A second region joins only once the first [lists it](../remedies.md), so old disks wait for it. What this page calls left takes the configuration going back too, which is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

It was what was left of [G60](G60-old-disks-run-a-second-directory.md).

**Showed** In the store's simulator, while the region that went back still ran, the others were refused new plain names. In most timings the true replicas then heard of the other history, through the node that was a member of both, and waited for an operator for good.
If the disks were from after the last region had joined and before it had a replica, a region that could reach only the old directory was granted a name that another owned. That forks an actor.

**Cause** Members that are all in one region pass the guard by themselves. Nothing told them to stop, and neither the true members nor a caller could tell them from their own.

**Fix** Only such a group can go back unheard, so it is the one that gives way.

- A replica of the directory that knows only members of its own region says so on every message, even before it is admitted. One that knows of a commit among several regions takes none of those, and answers with that commit (`Spread`).
  Whoever lacks it passes the guard anew, and tells its members in turn. If its log contradicts it, the log is kept aside, even after an accepted loss. Whoever holds it goes on, as it does after the other regions have left.
  A group's only member keeps a [lineage](S8-a-newer-disk-is-put-back.md) too, so that its log can be compared.
- A caller takes no claim from a leader whose members are all in one other region, unless its topology has no other active region.
- Such a leader ignores the nodes of a region that knows of [a later spread](S80-a-directory-that-came-home-was-never-trusted.md) than it does. Otherwise the old directory grew onto one, and passed for the true one.

**Test** `OldDirectoryTest`. Five cases fail with the first part left out, and each of the other parts has a case that granted the name twice before it. `DirectorySpreadTest` has a member that only fell behind, and a directory that comes home.
240 more timings with crashes gave no name twice, and the true directory served in all. It was not tried on real processes.
Four later cases failed before their parts of the fix: an accepted loss, the same with a restart of every node, a single member, and a founder that was cut off while the directory spread.
The founder had been trusted because it had never restarted, and granted the name twice in 8 timings of 10.

**Cost** Wire format 5: a flag in each message between replicas and in each `Status`, and one more kind of message. The second region of a cluster can claim no plain name until it has its replica, a few seconds after it joins.
A member that misses the spread may reopen once. In a cluster of two regions the first still has most of the members, so the directory waits for the newer disks or a restore.

**Left** Only disks from before any other region joined. Later ones [wait for that region](../directory-check.md), which gives such a directory no answer (`disksThatKnowOfAnotherRegionGrantNothing…`).
Until it hears from another, the region that went back trusts its old directory as it does [its store](../witnesses.md), and so would a region that joined it meanwhile.
`OldDirectoryTest#thatRegionIsGivenATakenNameUntilItHearsOfTheOthersAndThenKnowsIt` shows it. No fix is possible if the disks are from before the others joined:
they are then byte for byte those of a cluster of one region that has merely restarted, and that must serve.
By reading, an old log is also compared by its end alone once its lineage no longer reaches back to the spread, as after 256 more terms.

**Attacked** By reading, each way in which the true directory can come to be in one region. One left another region without claims for good, which a test showed: [S80](S80-a-directory-that-came-home-was-never-trusted.md).

**Attacked on real processes** The founder, of one node, came back cut off on a disk from before two regions had joined. A region that could reach only the old directory confirmed nothing under a name that was new to it. After the healing the old directory was kept aside, and the true one served.
But names that the old one had granted meanwhile, and that nobody had owned, were then granted again to another region: 20 of 20 actors lived twice, in both runs. That was so only if the founder had confirmed nothing since the copy. Otherwise a witness stopped it. It is [G110](G110-names-of-a-second-directory-were-granted-again.md).
Disks from between a join and its replica, a founder of three nodes and an accepted loss were not tried.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).
