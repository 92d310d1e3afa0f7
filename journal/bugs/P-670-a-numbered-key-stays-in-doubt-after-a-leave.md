# P-670. A numbered key stayed in doubt once its region had left

**Fixed.**

**Found by** The check of the promises, on its first run of `regions` with numbered keys.

**Showed** A socket sent an update of a multi-instance actor under a [numbered key](../../clients/README.md#numbered-keys) as its region finished leaving, and was closed without an answer.
The heir then left 132 repeats in doubt. An ordinary key is settled there.

**Cause** A closed copy [takes updates after its bequest](M12-a-leaving-region-refuses-updates.md), and their verdicts never reach the heir. So the heir could not call a key lost that had left no trace.

**Fix** A closed copy journals such an update under a named alias of its id (`NumberedKey.aliasOf`), whose verdict the sequencer remembers. An heir that has no trace of the number withdraws the alias, and so hears that verdict or has the key rejected as lost.
A copy may open again, so in a sealed shard it looks under both ids, and gives an alias no receipt. A repeat that is dated too early for its trace to be sure stays in doubt.

We rejected having a closed copy refuse every numbered key. That refuses all players for the last seconds of a leave, to settle a few doubts.

**Cost** In those seconds a numbered key costs what an ordinary one does. While a region is leaving, one may wait for a read of its store.
The bequeathed clock says that aliases were used. So if the region left under an earlier release, its untraced keys are in doubt as before.

**Test** `NumberedKeyRepeatTest#anHeirSettlesEveryKeyThatWasSentDuringTheLeave`, and `#butDoesNotCallOneLostWhoseOutcomeMayHaveExpired` for the other side.
