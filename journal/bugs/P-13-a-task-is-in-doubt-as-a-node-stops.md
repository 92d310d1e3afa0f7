# P-13. In a rolling upgrade, a task that asks for no move is in doubt as a node stops

Open, and not tried.

**Showed** In [run 6 of the check of the promises](../../audit/promises/RESULTS.md#run-6-588ff4e5), a task of `errand-1` was sent to `oregon-3`, which was ready. After 1.50 s it was `in_doubt`:
"the store or the actor's region did not answer in time". In a rolling upgrade, calls should wait and not fail (R60). Its retry was confirmed, and nothing was applied twice.

**Cause** Not traced. Its actor had been in Frankfurt for 10 s, and no call asked for a move meanwhile, so it is not [P-11](P-11-a-move-runs-out-of-time-behind-tasks.md).
`frankfurt-2` turned unready, on SIGTERM, 0.14 s after the call was sent. The record does not say whether that node hosted the task or an actor that it called.

**Fix** None yet.

**Test** There is no marked case. `./tern promises upgrade` showed it once, in 14,178 calls.
