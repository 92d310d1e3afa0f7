# X910. A player's presence watches escaped the quarantine

**Fixed.**

**Found by** A test of limits and tokens from outside.

**Showed** One socket sent `watch` and `unwatch` with arguments that made `joined` spin. There were about 200 stops in 40 s, the only ban was for the schedule, and no honest player could join.

**Cause** A report named no player, so `joined` and `left` ran as the actor's own letters.

**Fix** A report is the call of the player who watches. Both updates run as letters that he caused, and once he may cause no letters, he cannot join.

**Cost** A lease stores its player's subject, as other reminders do.

**Test** `PresenceTest#aPlayerWhoseJoiningIsStoppedIsBannedThoughHeHasStoppedWatching`.
