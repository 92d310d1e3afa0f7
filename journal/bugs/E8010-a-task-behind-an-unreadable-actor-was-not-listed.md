# E8010. A task that waited for an unreadable actor was not listed

**Fixed.**

**Found by** a scripted simulation of the contract for tasks.

**Showed** A build's `@OnLoad` objects to one stored actor, which so refuses its calls. A task charges a card, and then queries that actor. Six hours later it was half done, and not listed.

**Cause** `UnfinishedTaskAnswers.causedBy` takes that refusal for one that passes by itself, as in a cut, and such runs count no fault. By reading, the task is listed only once it is too old to be finished.

**Fix** A refusal for a state or an argument that the host's build cannot take counts as a fault, as one for a method that it lacks does. To list every task that has waited for an hour would list all those behind a long cut, which need nobody.

**Test** `TaskAttacksTest#aTaskWhoseCalleeCannotBeLoadedIsListed`.
