# O3003. A promotion took an emptied spare for whole, and gave up the old site

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** The standby was down for a moment, so the spare took the log. The region went down, and the spare came back without its guest stores.
`tern promote` passed its check, and powered the old site off. The new site lacked marked updates, and stopped for good as one that has gone back.

**Cause** A spare that did not answer as this term's was taken to hold nothing that the standby lacks. That is true of one that is still in an earlier term, but not of one that was founded anew.

**Fix** A plan counts on a spare only once each of its groups has answered in that role, and they keep it. So one that answers in another has lost its disks, and the command refuses before it changes anything.
A spare that comes back on old copies of most of its disks still passes, as any group with [two bad disks](../two-bad-disks.md) may.

**Cost** It refuses even if the standby had everything, since nobody can tell. The region is then brought back, or restored from a copy of its standby.

**Test** `SitesTest#norForASpareThatHasLostItsDisks`.
