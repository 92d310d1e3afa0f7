# WD11. A restore brings erased actors back

**Fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** The operator must keep a list of erased keys, and erase them again.

**Fix** Every region records an erasure, and there is [one list for a family of clusters](../erasure.md#restores). A new cluster is refused if that is missing or damaged.

`tern erase` is refused unless it is told where the list is, or that there are no backups. It succeeds only once the list has the key.

**Limit** A copy of the list from before an erasure cannot know of it. A program that erases by HTTP or Java reaches no list, so that has the key from the next backup on.

**Test** `RestoredErasuresTest#aNewClusterIsRefusedUnlessItCanReadTheList`, `EraseCommandTest`.
