# KN15. With a zone down, a second machine that loses its power or its disk, or a restart of both survivors, stops the region, tentative calls too, until the zone is back or `tern gone` is given

**Open.**

**Found by** A reading of the project's own records.

**Showed** With a zone down, a second machine that loses its power or its disk, or a restart of both survivors, stops the region, tentative calls too, until the zone is back or `tern gone` is given.

**Takes** several faults. **Evidence** real (the wait), reading.

**Why they must wait** C is silent, and A and B run. Each case has a twin in which A and B have the same disks, memory and messages, and only C has a confirmed update.

| the case | its twin |
| --- | --- |
| B loses its power | A is cut off, B and C confirm, and B loses its power and starts on a copy from before that. |
| B loses its disk | The same, with no copy. [The record](../last-run.md) tells these apart if the machine kept running, but the group would then go on from one copy, unnoticed. |
| A and B are both killed | They then run on two other machines, and confirm with C. They start again on the first machines, whose disks and records are as they left them. |
| B stops and hands its record to C, which dies | A is cut off. B runs on another machine, which C admits, and they confirm. B starts again on the first machine. |

The first twin has one bad disk, so it is within the fault model. To let two records vouch for each other would serve the third twin, though C still has the update.
To hand a record to both members, and keep it in memory too, would end the last wait on the same machine. But both would then have to witness a start on another, so a moved pod would wait more often than now.

**Narrowed** by [S901](S901-a-disk-that-was-full-waits-for-an-absent-member.md) and [S902](S902-a-clean-stop-on-a-full-disk-drops-the-record.md): two full disks, a stop that finds no member, and starts that are never admitted no longer wait.

**Left to try** A also waits if it missed the whole of B's last run. It could be a witness if it knew that the run which it last heard is of the record's line.

**Test** `AbsentMemberTest#theTwoGoOnAfterOneOfThemLosesItsPower` is expected to fail. `twoRecordsDoNotVouchForEachOther` plays the third twin.
