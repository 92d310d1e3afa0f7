# E35. The poisoned backlogs of many actors filled their sequencers' loop

**Showed** A cut-off region accepted ten poisoned updates for each of 40 actors. After the cut one loop made all 400 stops within a simulated second. A real stop takes 10 ms or more.

**Cause** [E12](E12-a-ban-throws-away-accepted-work.md)'s fix runs every accepted update, and removed the ban that sixteen such actors earned. The pause after a stop was each actor's own.

**Fix** The sequencers of a loop share a `StopQueue`. Those that were stopped go on 50 ms apart, and after a stop none starts a slice in the same turn.

**Test** `PoisonedHallsTest` fails without the fix. One case covers the queue, and one the rule for one turn. No real node was tried.

**Cost** A loop drains at most twenty poisoned updates a second, and [now fewer](E11-a-cut-limit-bans-honest-players.md), however many actors have them, and the updates behind them wait.

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [E12](E12-a-ban-throws-away-accepted-work.md).

**Test of what is left** Poisoned updates are paced, and hold up those behind them, as in [E12](E12-a-ban-throws-away-accepted-work.md). Its case `QuarantineTest#suchABacklogHoldsUpNoOtherPlayersVerdict` is expected to fail.
