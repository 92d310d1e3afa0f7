# G162. A rebuilt directory forgot the actors that had died with a region, and a task ran twice

**Fixed.**

**Showed** A region was lost and restored, and one of its actors was in no backup. The directory then lost all its disks. A repeat of that actor's task ran again, and updated a survivor twice.
In another seed a region still had a hint of such an actor, and its calls timed out for good.

**Found by** Recovery seeds in which the directory lost everything at random times: 10 and 32, and 30, of the first 40. An old disk could do the same in `c06151e8`.

**Cause** We had assumed that the regions know all that the directory does. They do not know the names of actors of which nothing is left. The directory's entry is what has such an actor start afresh in a later era,
where it doubts repeats and outranks old hints.

**Fix** A directory that began from nothing, or was given a name that it lacked, says so with every grant. If any region has been restored, the actor is then created as one that starts afresh.
An heir that is asked for a lost handover, and finds no entry, claims the name.

**Test** `ForgottenTaskTest#norDoesOneWhoseActorOnlyALostDirectoryKnew`. The stale hint has no scripted case.

**Cost** Only in a cluster that has had both a restore and such a directory: each new name takes one more note to the directory, and in the 15 minutes after a restore its keyed tasks are in doubt.

**A second fix** Old disks that lacked only names of such actors gave no sign. But they are from before the loss, so they await the lost region. A directory is now forgetful once a region is lost that has not answered its check.
To treat every cold start after a restore so was the first idea. It would have charged sound restarts, and missed old disks that came before `tern lose`. `ForgottenTaskTest#norIfOldDisksOfTheDirectoryLackOnlyThatName` has both orders, and both failed.
