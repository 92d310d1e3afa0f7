# S15. A failed write of the sync mark went unreported, and a flight recording floods the log

**Showed** By reading, if `log/synced` could not be written, the commit mark stopped too, and only a debug line said so. And a flight recording of 20 s left 57 files in a node's folder.

**Cause** Both marks were written in one `try`. JRaft takes over `SIGUSR2`, with which the JVM samples threads.

**Fix** In part. Each mark is written by itself, a failure is retried each second, and it shows as the disk's problem. **Still open:** the signal, which has not been tried.

**Test** `FailingReplicaTest.aSyncMarkThatCannotBeWrittenIsReportedAndHoldsUpNoOtherMark`. `./tern bugs S15` shows what is left.

**Cost** None.

**Attacked** By reading only. Nothing was found.
