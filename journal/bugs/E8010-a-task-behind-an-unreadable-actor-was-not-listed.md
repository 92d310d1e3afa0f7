# E8010. A task that waited for an unreadable actor was not listed

**Open.** The task is still tried, so nothing is lost for three and a half days.

**Found by** a scripted simulation of the contract for tasks.

**Showed** A build's `@OnLoad` objects to one stored actor, which so refuses its calls. A task charges a card, and then queries that actor. Six hours later it was half done, and not listed.

**Cause** `UnfinishedTaskAnswers.causedBy` takes that refusal for one that passes by itself, as in a cut, and such runs count no fault. By reading, the task is listed only once it is too old to be finished.

**Fix** A lead: count a refusal for an unreadable state as a fault, as one for a method that the build lacks is. Or list any task that has got no further for an hour.

**Test** `TaskAttacksTest#aTaskWhoseCalleeCannotBeLoadedIsListed`, in [a patch](../unlanded-task-attacks.diff).
