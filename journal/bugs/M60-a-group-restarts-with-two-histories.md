# M60. A group that restarted with disks of two histories waited, and gave the wrong reason

**Showed** The disk of [O42](O42-a-disk-of-a-later-term-takes-the-group-back.md) was put back while the whole group was down. Nobody was elected in a minute and 300 terms.
The two sound replicas said that they waited for members which were running, and advised declaring those gone.

**Cause** The guard has a restarted replica vote for no less than the furthest log, and O42's fix has it refuse that very log. To wait is right, since either history holds confirmed updates. Before that fix, the sound disks were kept aside.

**Fix** Every replica says which member is of another history than which. The group goes on once the disks of one history have been moved away, their nodes started empty, and the loss accepted.

**Test** `NewerDiskPutBackTest.aGroupThatRestartsWithSuchADiskSaysWhyItWaits` failed without the fix. It also takes that way out, and loses nothing of the group's own history.

**Cost** None. The group still needs an operator.

**Found by** A developer, while mending a neighbouring bug.
