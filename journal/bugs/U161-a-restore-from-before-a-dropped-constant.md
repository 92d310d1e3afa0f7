# U161. A restore from before a dropped constant stranded its actors

**Showed** A backup held a sword of `BRONZE`, which later builds replaced and dropped. The restore said nothing, and the actor then refused every call.

**Found by** a tester, on real processes.

**Cause** [U121](U121-a-restore-from-before-a-drop-gave-zeros.md)'s check named only fields.

**Fix** It names constants too, so the restore is refused before it changes anything. A letter for a dropped update is rejected, as its `@Dropped` asks.

**Test** `SchemaHistoryTest#aBackupFromBeforeAConstantWasDroppedIsSaidToHoldIt` fails without the fix. The script that found it passed afterwards.

**Cost** Any backup from before such a drop needs `--accept-data-loss`.

**Attacked** The first case was run again on real processes, and the restore was refused and named the constant. By reading, constants within collections, records and the parameters of updates are named too, and a backup from after the drop is not refused.
