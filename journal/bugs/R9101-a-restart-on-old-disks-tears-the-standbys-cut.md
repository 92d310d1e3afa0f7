# R9101. A restart on old disks can tear the standby's cut

**Fixed.** It takes a region of several store groups, which restarts on old disks and is then promoted. One group's shipping must have been behind since before those disks were copied.

**Found by** One of 700 fresh standby seeds.

**Showed** A gift between two groups of the region left its giver and reached nobody. The other way round, it is doubled.

**Cause** An entry's needs name positions of other groups. The late group's standby holds nothing that the old disks lack, so its leader finds no fault, and ships the new history at the positions of the lost one.
Another group's standby holds entries that wait for the lost positions. Its leader finds that it has gone back, and stops the region. But the promotion then takes the new entries for the ones that were needed.
`tern promote --stopped` ships nothing past a cold start for this very reason, and a running leader did.

**Fix** A leader ships no cold start, and nothing after it, until it hears that every other group's leader has counted a holder's word (`ColdStartHold`). One that has gone back never does.
That wait is not reported as lag, or a group with no leader would have the standby given up.

**Cost** A region that restarts while one of its groups has no leader ships nothing of the others, so they wait for it too.

**The rest** That other group does not find out if only one group has gone back, nor if its spare answers first. So each position in a vector now bears its group's cold starts (`LogLineage`), and so does a holder's header.
A need is met only if the holder's log had the same last cold start at that position. A spare's tail is not added to a standby of another history.

- The last cold start alone would not do. An operator restarts a region that has stopped, and the second cold start would hide the first.
- Its position alone would not do either, since two starts on the same disks have the same. It bears [36 bits](N2-two-cold-starts-passed-for-one.md) of the id.
- A vector that meets two histories is *forked*, and nothing that needs it passes the gate. To stop the region for that would have been for good, though its right disks may have been put back. So the keeper leaves the witnesses 20 s to stop it, and then begins a new term.
- Cold starts of disk format 7 are not listed, since one replica may replay an entry that another applied before the upgrade.

**No cold start is forgotten** At first only the last four were kept, and a position before them passed for any history. Four more restarts, 3 s apart, tore the gift again.
A group now keeps every cold start of the standby's term, and drops the older ones when a term begins (`GroupClock`). The 64th forks its vector, so nothing rests on later positions, and the keeper begins a new term.

| option | verdict, by reasoning |
| --- | --- |
| Keep four, and take a position before them for another history | With no loss at all, a standby that was far behind would hold an entry for ever, and a promotion would apply what rests on it. |
| Keep all, with no bound | A region in a loop of crashes would add six bytes a group to every commit, each time. |
| Forget one once every holder has applied what needs it | It would spare the new term, but takes a round among the groups and their holders. |
| **Keep a term's, and end the term at 64** | Built. Most terms have none, and a rolling deploy adds none. |

So about every 64th restart of a whole region holds its effects abroad for 20 s, and fills its standby again. It cannot be promoted during that fill.

**Test** `StandbyTest#norIfTheRegionHasRestartedOnDisksFromBeforeTheGift`, and `#norIfOnlyTheGiversGroupHasGoneBack`, which failed before. `#norIfItThenRestartsTooOftenToCount`, and the case of five restarts, fail if only four are kept. `LogVectorTest`.
