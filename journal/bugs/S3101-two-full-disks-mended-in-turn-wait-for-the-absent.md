# S3101. With one node down, two full disks that are mended by restarts in turn leave the region waiting for that node

**Open.**

**Found by** A test of the store from outside, after the fix of [S901](S901-a-disk-that-was-full-waits-for-an-absent-member.md). The cause is from reading.

**Showed** One node was down, and both other disks filled. Each of the two was stopped, given room and started, in turn. They confirmed nothing in the 25 s tried, in two runs of two.
Nothing was lost, and starting the third node ended it. With room given and no restart, the two went on.

**Cause** A replica that cannot reopen its disk answers with its standing alone (`GuardedReplica.receive`), which `RejoinProtocol.take` takes as no testimony.
So the first to restart is not admitted, and is no witness for the second.

**Fix** None has been tried. A closed replica still hears who runs at each address, so it could testify. That changes the answer's format, and [the argument for safety](../last-run.md)
would have to cover a witness whose list of terms cannot be compared.

**Test** `AbsentMemberTest#theTwoGoOnAfterTheirFullDisksAreMendedByRestartsInTurn` is expected to fail.
