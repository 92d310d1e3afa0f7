# S81. A host that woke to a new assignment called the roll of the wrong nodes

It was a gap in the fix of [S72](S72-two-sleepers-vouched-for-each-other.md).

**Showed** By reading, and then in a test. A host was paused while the only other node restarted. It woke, and vouched for the store again, though the marks that the other had held were lost.
Had that node handed an actor over and the store gone back, the actor would have lived twice. That fork itself was not run.

**Cause** The pause was noticed by a timer. If an assignment was read first, the roll was that of the nodes which ran now, and they all answered. The simulator runs what is overdue in order of time, so its timers always come first.

**Fix** A host looks for a pause before it takes an assignment, as it does before it takes another host's word.

**Test** `RollbackStateTest` failed before, and passes.

**Cost** None.

**Attacked** By reading. A second lapse in the same turn adds to the roll and drops nobody from it. A host that has never opened a shard looked for no pause, yet passed on what it was told.
A second case of `RollbackStateTest` showed such a host vouching after a pause of 10 s. Now a host looks for pauses and cuts from the moment that it vouches for anything. No fork was run.

**Attacked on real processes** The order of the timer and the assignment was only read, and no gap was found. The sleepers in the runs of [S71](S71-a-host-dropped-for-a-moment.md) and [S110](S110-most-hosts-without-the-store.md) confirmed no old state, but nothing forced that order on them.

**Found by** A reviewer who was trying to break the fix of [S72](S72-two-sleepers-vouched-for-each-other.md).
