# S13. An `Error` in the middle of an entry let half a batch be stored for good

**Showed** The heap ran out between two writes of a batch, and a fold followed. The replay then skipped the batch as a repeat.

**Cause** `BufferedTables.apply` noted a half applied entry only after an exception, and not after an `Error`.

**Fix** It notes it in a `finally`, and then refuses further entries as well as folds. JRaft was suspected of applying on after an `Error`. It does not: it halts the machine and reports that, which ends the run.

**Test** `ErrorInAnEntryTest`, the case that showed it, fails without the fix. `FailingReplicaTest.anErrorWhileApplyingEndsTheRunAndItsMachineIsGivenNothingMore` passed before too, and holds JRaft to that behaviour.

**Cost** None.

**Attacked** By reading: nothing clears the note, and both a fold and a snapshot check it. Nothing was found.

**Found by** The reviewers of `675720e5`.
