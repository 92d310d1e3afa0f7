# C12. A retry of all dead letters could pay twice

**Fixed.**

**Found by** A reading of the documents against each other.

**Showed** The runbook for dead letters says to run `tern letters retry --all`. That also sent those of the cause `restored`, which may have had their turn already.

**Cause** The command did not look at a letter's cause.

**Fix** It passes over them, says how many there are, and exits with 3. They are sent if their sender is named, or with `--accept-repeats`.

**Cost** One more flag for an operator who wants them all sent.

**Test** `LettersCommandTest`, whose first case fails without the fix.
