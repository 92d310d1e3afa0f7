# WD11. A restore brings erased actors back

**Open.**

**Found by** A reading of Tern's defaults and documents.

**Showed** The operator must keep a list of erased keys, and erase them again.

**Left to try** Keep erased keys in the directory and beside the backups, and apply them in each restore.

**Test** None.
