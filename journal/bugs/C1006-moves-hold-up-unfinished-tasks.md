# C1006. Moves of an actor hold up its unfinished tasks for minutes, and nothing lists them

**Open.** No fix has been tried.

**Found by** A test of the clients from outside. The cause is from reading.

**Class** crash or hang (a stall that ends by itself). One cut, and `moveHere`.

**Promise** effects.md, the shard runs a task "after a crash, a move ... The pause between runs grows from 1 s to 30 s"; promises.md, a task that has made an update "ends without its caller, or is listed as stuck".

**Takes** an actor with many unfinished tasks (500, whose second callee is cut off) that moves often (60 times).

**Expected** all credits within some 30 s of the heal. **Got** 75 s after it, 500 debited, 0 credited, and `/v1/admin/tasks` empty. They were all in after 184 s.

**Cause** core/task/TaskFinisher.java queues every mark anew at each arrival, and the entries of earlier stays remain in `due`. At :183-186 a dead entry uses up one of the 8 runs of a turn, so the queue drains at 80 a second. By reading, the delay has no bound while moves go on, and holds up the tasks of the shard's other actors too.

**Test** `./tern bugs C1006` is expected to fail.
