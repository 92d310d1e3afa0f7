# K10701. A repeat swapped the arguments of a task that had begun

**Fixed.**

**Found by** A test of a secured cluster from outside.

**Showed** A player bet on blue. Once red had won he repeated the key with "red", and 6 of 6 lost bets were paid. He paid for a stick, repeated the key from another region with "crown", and got the crown.

**Cause** Between two runs, a repeat started the next on its own arguments and as its own caller. The log checked only the calls made so far.

**Fix** A task's first step holds its caller and arguments, a `TaskStart`. Once the log is read, `StartFinder` gives them to the repeat. The task's mark has them too, but goes when the task is dropped, and a repeat may then revive it.
To call other arguments invalid would have said that nothing happened, and a repeat of an update is told the first outcome too.

A task of disk format 8 or older takes them from its mark, which is read from the store if need be. Its next run copies the arguments to the log. Only one that an older build left with no mark and up to 512 bytes of arguments still takes a repeat's, since nothing else has them.

**Elsewhere** A repeat of a trade joins the first call's parts, or finds them aborted whole. Letters and reminders run on what is stored. A repeat of a pooled key runs nothing that is confirmed.

**Cost** The first step grows by the caller's name and up to 512 bytes. So does a sleeper, of which fewer fit an actor's 512 KiB.

**Test** `RepeatedTaskStartTest` draws repeats, moves, restarts, drops and older logs.
