# E54. A pardon that is lost leaves sound code banned

**Showed** In the simulator, a node [condemned a run](T1-a-blocked-letter-ends-every-node.md), and was cut off for the five seconds in which it pardoned it. That method of that actor stayed banned until `tern quarantine release`.

**Cause** Such a ban never lapsed, and nobody made sure that a pardon had arrived.

**Fix** A run that may yet end is only suspected. That ban, for "anyone, for now", lapses after 15 s by the keeper's clock, and its node renews it every two seconds. The lasting ban comes once force has failed, or the wait has cost its shards.
A pardon lifts only a suspicion, so it no longer [lifts the ban](E53-pardons-and-bans-cross.md) for a run that has cost another node.

**Test** `PardonTest#theBanEndsThoughItsNodeIsCutOffJustAfterTheRun` was expected to fail, and passes. Its neighbours cover a crash and the renewal, and `MonitorWaitTest` what the watchdog tells.

**Cost** A lost pardon leaves the method banned for 15 s. If a node is killed while it only suspects a run that is really stuck, the next owner meets that run 15 s later.

**Attacked** By reading. A run that stays stuck earns the lasting ban 400 ms after its stop, long before its node exits. Only a node that dies sooner, as in a native call that crashes it, leaves the next to meet the run.

**Found by** A reviewer who was trying to break the fix of [T1](T1-a-blocked-letter-ends-every-node.md).
