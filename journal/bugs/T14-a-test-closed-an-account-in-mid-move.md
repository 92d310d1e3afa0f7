# T14. `EffectsIT` sometimes closed an account that a cut had caught in mid-move

**Showed** `giftsConserveGoldThroughAKillACutMovesRejectionsAndClosedAccounts` failed once in CI. A call through Frankfurt was refused for 90 s, while Virginia and Oregon were cut apart.

**Found by** CI.

**Cause** The test was wrong. It healed the cut only once four accounts were closed, while those accounts kept moving. An actor that is on its way between the two ends of a cut is in neither, and [waits for the cut to heal](../../runtime/core/README.md#ownership). Promise 2 allows that refusal.
CI kept no logs, so the same load was run 21 times, and every account was probed. Of 768, 11 were refused for 10 s. Each was between Virginia and Oregon, no region had it, and all gold was there after the cut.

To send the actor by way of a third region would end the wait. But it could then arrive after its sender was declared lost and restored, and fork. So the system was left as it is.

**Fix** The load, the faults, the times and the checks of gold are as before. A closing must still be served during the cut, unless `/v1/inspect` shows for 3 s that no region has the account and that one end has given it to the other. It must then be served after the cut.

**Test** With 48 accounts to close in place of 4, the new case passed 8 runs of 8, in which 8 closings waited. `MoveBesideACutTest` shows the wait at will, and that moves to and from the third region go on.

**Cost** None.

**Checked by another** By reading only. The old test was wrong: it healed the cut only after a call that the protocol lets wait for the healing. The new one keeps the load, the faults, the sleeps and the checks of gold, and excuses only that wait, after which the closing must still be served. No way was found for it to fail now and then. Its excuse is a little wider than it reads, since a region's generation may be a hint: a stuck move from Frankfurt would pass too, if the far end of the cut had heard of it.
