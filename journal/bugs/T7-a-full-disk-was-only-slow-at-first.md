# T7. The test of full disks sometimes gave them slow ones first

**Showed** `ReplicaFaultsIT.fullDisksEndNoProcessAndRecoverWithTheSpace` failed once in CI: 3 s after every disk was full, one node was dead or still leading.
Its message did not say which.

**Cause** The test was wrong. An empty flag file makes a sync sleep for up to 3 s and then succeed, and a file with text makes it fail. `Files.writeString` creates
the file empty, and then fills it. A leader and a follower whose syncs fell between the two had slow disks for up to the whole of the test's wait.

That is inferred, since the failure itself never came again. No process died in any of these runs on a busy machine:

| the flag | runs | the longest that any node led after the disks were full |
| --- | --- | --- |
| as the test wrote it | 256 | 2,505 ms |
| left empty for 30 ms | 120 | 2,995 ms |
| moved into place whole | 150 | 139 ms |

Six more runs of the first kind timed out before the disks were all full, while a build was replacing their classes. Five could not start, and one had stopped writing.

**Fix** The flag is moved into place whole. The wait, the load and the assertion are as they were. A failure now prints each node's state.

**Test** That case.

**Cost** None.

**Attacked** By reading, by someone who did not make the change. It is as strict: the wait and the assertion are the same, and the first leader's flag is no longer emptied for a moment when it is written again.
The shim bears the explanation out, for it sleeps 0.3 to 3 s on an empty flag. That the failure had this cause is still an inference, and a process that died is not ruled out.

**Found by** A developer, from a failed run of the tests.
