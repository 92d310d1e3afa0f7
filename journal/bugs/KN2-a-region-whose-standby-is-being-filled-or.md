# KN2. A region whose standby was being filled or replaced could not be promoted, even for `@Survives` updates

**Fixed.** This is WP9 too.

**Found by** A reading of the project's own records.

**Showed** A region could not be promoted after a holder had begun to leave, after both had been silent for 3 s or behind for 30 s, or after its log had outrun them, until a standby was ready again.
If it was destroyed then, even earlier `@Survives` updates went back to a backup.

**Cause** Every change of holders began a new term. That let effects leave the region unshipped, and a fill emptied the only copy.

**Fix** Ready holders are [replaced within their term](../standby-succession.md), and serve until their successor holds all that they do. That page has the designs and the cost.

They are still given up when a second region has failed for good: when a holder has lost its disks, when the standby's region is lost or promoted, or when, in a cluster of three, it has been silent for ten minutes and the log no longer reaches back to it.
A build that marks nothing also gives up holders that are both late, as before, since it has not asked to pay for them with effects abroad.

**Test** `SuccessionTest`. The standby seeds had excused a region that was not ready when it went down, and now fail for it.
