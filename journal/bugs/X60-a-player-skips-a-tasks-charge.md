# X60. A player could have a task run without one of its updates, and so skip its charge

**Showed** In the simulator, a task posted a prize and then its price. A player with a client of his own got two prizes for one price, in three ways. He sent a task of a multi-instance
actor to two regions under one number. He used a number again once its task was forgotten, having kept the callee's record of it alive. Or he sent a task from below his own floor, so that one callee took it for a late repeat.

**Cause** The updates of a task with no key had ids made from its client and number alone, and carried its floor. That is sound only if the caller keeps to the protocol.

**Fix** `Visit` takes the floor off a player's task. The updates of a task with no floor have ids that hang on the seed in its log, as those of a keyed task do. So no two tasks share an id or a floor, and he cannot foretell one.
The choice is in the task's fingerprint, so a retry under a token that has become a `service` is in doubt, and does not run again. This replaces [X22](X22-tasks-carry-an-unraised-floor.md)'s raised floor.

**Test** `PlayersTaskTest`. Its three attacks failed before the fix. They were not tried on real processes.

**Cost** Each update of a player's task from a Java client leaves a record of its own at its callee for 20 minutes, where a client's tasks shared one. Services, HTTP and WebSockets are as before.

**Attacked** By reading the change only. Nothing was found.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).
