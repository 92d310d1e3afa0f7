# K10703. A dropped constant stranded sleepers and reminders

**Partly fixed.**

**Found by** A test of the deploy tools from outside.

**Showed** Sleeping tasks and reminders had `Tier.GOLD` as an argument. `tern check` admitted a build that dropped it. Three tasks got stuck with the gold taken, and three reminders became dead letters.

**Cause** The count read only actors' states.

**Fix** It goes on through stored calls: undelivered letters, reminders, their fallbacks, sleepers, and the marks of tasks that are awake. Each host judges its own rows by `DroppedInCalls`, and gives only those that hold something.
A constant also counts in the results that a sleeper was told. The log does not say their types, so any text that spells it counts. So does an awake task whose arguments are too large for its mark, if their type could hold it.
To demand `discarded` of every constant in a parameter would have been simpler, but that also ends the count of states.

**Left** These are not counted. What an awake task has been told, a variant among a sleeper's results, an enum that is in no state or parameter, and updates in a copy's journal. Such a task is listed as stuck, and ends once the name is declared again.

**Cost** A build that drops a constant or a variant of a parameter reads the headers of every type.

**Test** `DroppedInCallsTest`, with a marked case for the task that is awake.
