# O1004. After a restore, an overdue deletion sent its last letters a second time

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** A match paid its prize from `@OnDelete`, to a player in another region. Its region was lost, and restored from before the deletion. The player was paid again, and there was no dead letter.

**Cause** A restore set overdue reminders aside, but not deletions, on the ground that those concern no other actor. It passed over the end of a presence too, whose `left` may send letters.

**Fix** Both are now marked as perhaps repeated. They run as before, but their letters become dead letters of the cause `restored`, as those of a trade's part do. The mark is stored, since a deletion's term starts again from the backup, and a later term keeps it.
To make the deletion itself a dead letter would leave every expired actor to an operator, though most send nothing.

It costs one flag of a stored letter, in disk format 7. An actor whose expiry was overdue in the backup keeps its last letters back even if it had lived on.

**Test** `RestoredEffectsTest#anOverdueDeletionDoesNotSendItsLastLettersAgain`.
