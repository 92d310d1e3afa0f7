# G61. A second directory on old disks ran on, stopped the true one, and could grant a name twice

Partly fixed. By reading, it still runs on after an accepted loss, or if it has one member. No test shows that.

It was what was left of [G60](G60-old-disks-run-a-second-directory.md).

**Showed** In the store's simulator, while the region that went back still ran, the others were refused new plain names. In most timings the true replicas then heard of the other history, through the node that was a member of both, and waited for an operator for good.
If the disks were from after the last region had joined and before it had a replica, a region that could reach only the old directory was granted a name that another owned. That forks an actor.

**Cause** Members that are all in one region pass the guard by themselves. Nothing told them to stop, and neither the true members nor a caller could tell them from their own.

**Fix** Only such a group can go back unheard, so it is the one that gives way.

- A replica of the directory that was admitted by its own region alone says so on every message. One that knows of a commit among several regions takes none of those, and answers with that commit (`Spread`).
  Whoever lacks it passes the guard anew, and tells its members in turn. If its log contradicts it, the log is kept aside. Whoever holds it goes on, as it does after the other regions have left.
- A caller takes no claim from a leader that has restarted, if all its members are in one other region.
- A region that has had a member offers such a leader no node. Otherwise the old directory grew onto one, and passed for the true one.

**Test** `OldDirectoryTest`. Five cases fail with the first part left out, and each of the other parts has a case that granted the name twice before it. `DirectorySpreadTest` has a member that only fell behind, and a directory that comes home.
240 more timings with crashes gave no name twice, and the true directory served in all. It was not tried on real processes.

**Cost** Wire format 5: a flag in each message between replicas and in each `Status`, and one more kind of message. If the first region has restarted, the second can claim no plain name until it has its replica, a few seconds after it joins.
A member that misses the spread may reopen once. In a cluster of two regions the first still has most of the members, so the directory waits for the newer disks or a restore.

**Not shown by a test** Until it hears from another, the region that went back trusts its old directory as it does [its store](../witnesses.md), and so would a region that joined it meanwhile.
By reading, the old directory is not ended if an operator accepts a loss on it, or if it has one member, whose log has reached the true one's in both term and length.

**Attacked** By reading, each way in which the true directory can come to be in one region. One left another region without claims for good, which a test showed: [S80](S80-a-directory-that-came-home-was-never-trusted.md).
