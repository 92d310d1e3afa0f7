# O11203, O11206, O11208. A restore refunded what an erased actor had applied, and dropped its dead letters

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** Ana had applied letters and tasks' updates, and passed their coins on. The answers were held up when a backup was cut, and she was erased later.
After a restore the letters got their `orElse` (O11203) and the tasks were told "the actor was deleted" (O11208), so gold was made. A payment that was her dead letter was gone, and nothing named it (O11206).

**Cause** A restore built her mark from nothing, and gave it only her decided trades and her live letters. It took each repeat for a new call.

**Fix** `ErasureMark` makes the mark out of the stored actor, for a whole restore and for one actor by actor. It keeps her senders' positions, her dead letters, and every outcome without its result, as a live erasure does.
A letter to herself loses its arguments, and still passes on to a fallback for another. A task that waits for an unfinished one of hers is listed as stuck, and the restore names a trade that held her.

**Cost** A task that needs a dropped result is listed as stuck. A dead letter keeps its arguments, which are meant for another, until it is retried or dropped.
The copies of a multi-instance actor are still dropped whole, with their verdicts on clients' numbered updates: see [O12704](O12704-an-erased-actors-update-passed-for-lost.md).

**Test** `ErasedBrokerTest` sends coins through a broker by letters, tasks, trades and a multi-instance actor. Each must end in one place or be named, and the broker's secret be in none of its rows.
