# E12. A ban threw away work that was already accepted

**Showed** One player's poison had all 100 honest updates of a cut-off region rejected, and a hub's honest letters made dead letters. A banned player's confirmed gift, and its refund, never arrived, nor did his earlier reminder.

**Cause** The sequencer and `Turns` asked the quarantine the same question as a new call does, and stored its objection as a verdict.

**Fix** `Quarantine.objection` now takes only a new call. Accepted work can only ask whether it must wait. Under a ban, letters and reminders wait for 100 ms after each stop on their loop, and then run.
The sequencer runs every update, and the ban on a backlog is gone. A method that has cost a node is not run at all: its accepted work waits for a release or a new build.

At first that was all, and the audit's five leaking reminders then cost two nodes, for nothing ended them. So a leak that ends a node earns a second ban, under which its caller's letters wait: [E32](E32-a-ban-for-memory-sets-sound-letters-aside.md).

**Test** The four first cases in `AftermathTest` failed before, and pass. `QuarantineTest` adds the rest after a stop, and work that waits for a release; both fail without the fix.
Six of its cases counted three stops and then none. They now demand that each poison is stopped exactly once, and five of them that the ban names the right caller.

**Cost** Each poisoned letter or accepted update costs a stop, so a poisoned backlog drains at about ten a second, and holds up what is behind it.
After a run that cost its node, the letters behind one of that method, and a region's queue for that actor, wait for an operator.

**Attacked** The audit found [E34](E34-a-leak-costs-a-second-node.md), and simulated cases [E35](E35-many-poisoned-backlogs-fill-a-loop.md) and [E36](E36-a-banned-player-keeps-causing-stops.md).
The six changed cases no longer bounded a player's stops, which was E36. A condemned method had a whole queue searched for each batch, and now holds it up only from its own batch on.

**Found by** The reviewers of `675720e5`.

**Test of what is left** `QuarantineTest#suchABacklogHoldsUpNoOtherPlayersVerdict` is expected to fail.
