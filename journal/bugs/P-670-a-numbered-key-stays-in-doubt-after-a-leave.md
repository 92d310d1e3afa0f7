# P-670. A numbered key stays in doubt once its region has left

**Open.** No answer is wrong, and nothing is lost or doubled.

**Showed** In a run of `regions` on `97afbf48`, on three saturated cores, R14 broke in 1 of 225 doubts. A socket sent an update of a multi-instance actor
under a [numbered key](../../docs/watching.md#numbered-keys) as its region finished leaving, and was closed without an answer. The heir, and the region that joined under the old name,
then left 132 repeats unsettled: "this key was numbered for another region, and only that can tell whether it was applied; ask there, or read the actor". That region no longer existed.

**Found by** The check of the promises, on its first run of `regions` with numbered keys.

**Cause** It is by design. An heir answers the receipts of numbered keys, and not their repeats. `ManyPlayersTest#anHeirAnswersTheirReceiptsAndLeavesTheirKeysInDoubt` demands that.
An ordinary key is settled at the heir, so numbered keys weaken R14 and R18.

**Fix** None yet. The heir has the verdicts with which it answers those receipts, so it might answer a repeat from them.

**Test** `./tern promises regions` shows it whenever a leave catches such a call without an answer. The check makes no allowance for it.
