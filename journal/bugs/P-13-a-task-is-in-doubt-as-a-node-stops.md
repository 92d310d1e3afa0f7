# P-13. In a rolling upgrade, a task that asked for no move was in doubt as a node stopped

**Showed** In [run 6 of the check of the promises](../../audit/promises/RESULTS.md#run-6-588ff4e5), a task of `errand-1` was sent to `oregon-3`, which was ready. After 1.50 s it was `in_doubt`:
"the store or the actor's region did not answer in time". `frankfurt-2` had turned unready, on SIGTERM, 0.14 s after the call was sent. In a rolling upgrade, calls should wait and not fail (R60).

**Cause** The record does not show what that call waited for, but the same tasks beside stopping nodes give the same answer in the simulator. A node that lets a shard go drops the updates that copies have sent to its sequencers.
A copy sent them again only after 800 ms, though it soon knew the new host. A task that awaits such an update between two others then runs out of time.

**Fix** A copy sends its unresolved updates again as soon as the host that it sent them to has been replaced, as forwarded calls already are.

**Test** `StoppingHostTest#aTaskWhoseUpdateIsOnItsWayToASequencerIsServed` failed before. Its slowest task took 1,353 ms, and now takes 710, where 530 are usual.

**Cost** Some batches are sent twice when a shard moves.

**Limits** In 20 simulated rolling restarts of three regions, failed tasks fell from 38 to 11 of 18,245. One of the rest was traced, and waited for no timer: after its shard had moved,
it made four round trips of up to 240 ms in turn. A call is answered within 2 s, finished or not, so a task that needs most of that time has none to wait in.
