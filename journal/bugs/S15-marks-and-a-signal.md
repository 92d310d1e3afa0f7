# S15. A failed write of the sync mark went unreported, and a flight recording flooded the log

**Showed** By reading, if `log/synced` could not be written, the commit mark stopped too, and only a debug line said so. And a flight recording of 20 s left 57 files in a node's folder.

**Cause** Both marks were written in one `try`. JRaft takes over `SIGUSR2`, with which the JVM samples threads.

**Fix** Each mark is written by itself, a failure is retried each second, and it shows as the disk's problem. `SamplingSignal` gives the signal back as soon as JRaft has taken it, in an embedded node too.

**Test** `FailingReplicaTest.aSyncMarkThatCannotBeWrittenIsReportedAndHoldsUpNoOtherMark`, and `FlightRecordingTest`, which gets no sample without the fix. The first case was rerun, and left no file.

**Cost** JRaft's own dumps can no longer be asked for. Tern uses `sun.misc.Signal`, as JRaft does.

**Attacked** The marks, and the order in which the signal is taken and given back, by reading only. Nothing was found.

**Found by** The reviewers of `675720e5`.
