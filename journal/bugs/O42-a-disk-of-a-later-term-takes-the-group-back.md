# O42. A disk of another history wins the election, and two sound replicas are kept aside

**Shows** A group has gone on from old disks, as in [S8](S8-a-newer-disk-is-put-back.md), and confirms more. Then a disk is put back whose last term is later than the group's.
It is elected, and both sound replicas are kept aside. The group then serves without what they had confirmed, or waits for `tern accept-loss`. Nothing is deleted.
One split vote was enough to give S8's own tests such a disk, so they could fail by chance.

**Cause** Histories are compared only when a leader sends entries. A vote goes to the later term.

**Fixed in part** A replica refuses a candidate of a later term whose log ends at or before an entry that it has applied. In one history such a candidate cannot win.
The others elect one of their own, and the returning disk is kept aside. S8's tests now take the group to the newer disks' term before they go on.

**Left** If the returning log is the longer, its last position looks like that of a sound candidate. A vote request would have to carry its lineage. That has not been tried.

**Test** `NewerDiskPutBackTest.aDiskOfALaterTermDoesNotTakeTheGroupBack`. Before the fix, S8's tests failed in this way once a later term was forced.
`aDiskOfALaterTermWithALongerLogDoesNotTakeTheGroupBack` is expected to fail.

**Cost** None in one history.
