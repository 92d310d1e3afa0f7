# P-670. A numbered key stays in doubt once its region has left

**Open in part.** No answer is wrong, and nothing is lost or doubled.

**Showed** In a run of `regions` on `97afbf48`, on three saturated cores, R14 broke in 1 of 225 doubts. A socket sent an update of a multi-instance actor
under a [numbered key](../../docs/watching.md#numbered-keys) as its region finished leaving, and was closed without an answer. The heir, and the region that joined under the old name,
then left 132 repeats unsettled: "this key was numbered for another region, and only that can tell whether it was applied; ask there, or read the actor". That region no longer existed.

**Found by** The check of the promises, on its first run of `regions` with numbered keys.

**Cause** It was by design. An heir answered the receipts of numbered keys, and not their repeats. An ordinary key is settled at the heir, so numbered keys weaken R14 and R18.

**Fix, in part** Once the key's region has left, a caller asks after the repeat as after a receipt (`ForeignKeyRepeat`). It passes on a confirmation that has its result, or the sequencer's rejection.

**Still open** A key of which the heir has no verdict stays in doubt, and the one that showed may have been such. It cannot be called lost, as a receipt can.
By reading, a closed copy [takes updates after its bequest](M12-a-leaving-region-refuses-updates.md), and their verdicts never reach the heir. Two ways were weighed, and neither was built.

- A closed copy could refuse every numbered key. That refuses all players for the last seconds of a leave, to settle a few doubts.
- It could journal them under a named id, which the sequencer remembers. But a copy may open again, and would then have to look under both ids.

**Test** `ManyPlayersTest#anHeirAnswersTheirReceiptsAndTheRepeatsOfTheirKeys`. `./tern promises regions` can still show the rest. The check makes no allowance for it.
