# WD11. A restore brings erased actors back

**Partly fixed.** [A fix is left to try](../replaced-tests.md#is-a-fix-left-to-try).

**Found by** A reading of Tern's defaults and documents.

**Showed** The operator must keep a list of erased keys, and erase them again.

**Fix** Every region records an erasure, and there is [one list for a family of clusters](../erasure.md#restores). A new cluster is refused if that is missing or damaged.

**Limit** A copy of the list from before an erasure cannot know of it. Nor can the list, until the next backup, if `tern erase` was not told where it is; the command says so.

**Test** `RestoredErasuresTest#aNewClusterIsRefusedUnlessItCanReadTheList`.
