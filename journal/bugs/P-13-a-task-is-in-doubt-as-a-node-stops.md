# P-13. In a rolling upgrade, a task that asked for no move was in doubt as a node stopped

Fixed in part. A task that needs most of its time can still be answered *in doubt*. It then [ends by itself](../unfinished-tasks.md), as `StoppingHostTest#andEachEndsAllTheSameThoughNobodyRetriesIt` holds.

**Showed** In [run 6 of the check of the promises](../promise-runs.md#run-6-588ff4e5), a task of `errand-1` was sent to `oregon-3`, which was ready. After 1.50 s it was `in_doubt`:
"the store or the actor's region did not answer in time". `frankfurt-2` had turned unready, on SIGTERM, 0.14 s after the call was sent. In a rolling upgrade, calls should wait and not fail (R60).

**Cause** The record does not show what that call waited for, but the same tasks beside stopping nodes give the same answer in the simulator. A node that lets a shard go drops the updates that copies have sent to its sequencers.
A copy sent them again only after 800 ms, though it soon knew the new host. A task that awaits such an update between two others then runs out of time.

**Fix** A copy sends its unresolved updates again as soon as the host that it sent them to has been replaced, as forwarded calls already are.

**Test** `StoppingHostTest#aTaskWhoseUpdateIsOnItsWayToASequencerIsServed` failed before. Its slowest task took 1,353 ms, and now takes 710, where 530 are usual.

**Cost** Some batches are sent twice when a shard moves.

**Left** In 20 simulated rolling restarts of three regions, failed tasks fell from 38 to 11 of 18,245. One of the rest was traced, and waited for no timer: after its shard had moved,
it made four round trips of up to 240 ms in turn. A call is answered within 2 s, finished or not, so a task that needs most of that time has none to wait in.

**Attacked** The test fails without the fix. Its deadline of 1 s is below the usual time plus one repeat, so it is stricter than a call over HTTP, which has 1.5 s.
`StoppingHostTest#andAsOneDoes` shows what is left, and is expected to fail: with 650 ms every task is served, unless a node stops.

`./tern promises restarts upgrade` was run once with the fix, on cores that other work kept saturated for 66 of the upgrade's 90 s. No answer was wrong or late, but R60 was broken: 30 of 22,889 calls were in doubt.
Of those, 17 said that their node was behind ([L9](L9-late-answers-at-a-restart-and-in-a-flood.md)), and 10 had this bug's reason. They were not traced, so the run shows neither that the fix is enough nor that it is not.

**Seen again** `LOAD=0.15 ./tern promises upgrade` was run once with nine nodes on three cores, saturated for 83 of 111 s. No answer was wrong, but 33 of 4,789 calls failed, plain reads among them.
The report's examples all fell within 5 s of a node's return, while the next one was being restarted and the cores were over 95% busy. That looks like L9 and not like this bug, but they were not traced further.

**Found by** The tester who ran the check of the promises.
