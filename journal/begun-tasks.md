# A task that has begun ends only by its outcome, or by name

## The problem

A task that sleeps is stored as a reminder in its actor's header, and wakes as a task that a letter starts. So every path that knew only reminders, or only new tasks, mistook it for one.
An erasure cleared it away, a backup's reader did not count it, a full host would not let it wake, and what it knew when it fell asleep was forgotten. Two tests from outside found seven such bugs in an hour.

## The rule, and its places

| part | place | how |
| --- | --- | --- |
| Removal | `Reminders.clear` | It takes, as an argument, whoever is to have the sleepers. No caller can leave that out. |
| Counting | `StoredTasks` | One reader finds the tasks in a row, awake or asleep, for a restore and for an erasure. |
| Admission | `TaskMarks` | Only a new task can be refused. Wakers have half of the room again, and awaited ones always wake. Whether a keyed call is new, only its records tell, so it is refused after they are read. |
| Sleeping loses nothing | `Sleeper` | It keeps the outcome that was given, the time of waking, and the number of the last cut that its host had heard of. |

## Options

| question | option | verdict |
| --- | --- | --- |
| An erasure meets a sleeper | Drop it and name it | The other player's gold is then the operator's work, at each erasure. |
| | Refuse | The actor would stay readable for weeks. |
| | **Erase, let it go on, and name it** | The state goes at once. The task's arguments stay until it ends, or is dropped. |
| A full host meets a sleeper | Always wake it | A million that wake into one failing service would take 600 MB. |
| | **A reserve, and a listing beyond it** | An awaited sleeper needs no bound of its own, since each has a caller that was admitted. |
| A restore meets a sleeper | List all that ever heard from another actor | It strands those of the whole cluster. |
| | Compare its time with the backup's | It rests on two clocks. |
| | **Compare the cut's number** | A process whose number is below a cut's has seen nothing that followed it. |

A backup of stopped disks has no number, and a region on PostgreSQL stores none. There the first option holds: a sleeper that heard from another actor is listed, though it may be sound.
The number is read from the store's port (`Cuts.latestHeard`), whose default is "unknown", so a new kind of store is safe until it says more.

## Costs

About 12 bytes a sleeper, and its outcome. Marks may take half as much memory again. A keyed call that is refused for room costs two reads first. An erasure may wait for weeks.

## Test

`BegunTasksTest` draws errands that sleep with a coin in hand, and clears, deletions, erasures, drops, moves, crashes, cuts, full hosts, repeats, and the loss and restore of a region.
