# E90. One player's burst of leaking letters ended every node, and more after their restart

Partly fixed. What is left is [E91](E91-leaks-on-several-nodes-at-once.md).

**Showed** On real processes of 384 MiB, a player sent 30 letters that fill a static field. All three nodes ended, and two of them again once they were started.

**Cause** [E32](E32-a-ban-for-memory-sets-sound-letters-aside.md)'s fix, which ran such letters until a node had ended. By then all were full, and no ban was in force after the restart.

**Fix** Three letters or reminders that are stopped for memory earn a ban on "the backlog of" their player. His other letters of that method wait in line until it lapses.
Stopped calls do not count for it, and it never widens to other players, so [E13](E13-one-player-bans-a-method-for-all.md) stays mended.

**Test** `BannedLettersTest#soAreHisLettersWhichWaitInLineUntilTheBanLapses` fails without the fix. The first case now cost two nodes and none after the restart, as it did before E32's fix. Those two are [E91](E91-leaks-on-several-nodes-at-once.md). Each build was run once.

**Cost** Tern cannot tell a leak from a run that only took too much. So a player who can have letters stopped for memory holds up their channels, with others' letters in them, for ten minutes after each three.
What waits there takes up its sender's room for letters. A leak goes on after each lapse, until a node ends or a new build comes.

**Attacked** By reading: the ban names one player and one method, reaches other regions as his others do, and holds letters without setting them aside. Nothing was found beyond its cost, which is real: one player can keep a shared channel shut for as long as he likes, if he can have its letters stopped for memory.

**Found by** A reviewer who was trying to break the fix of [E32](E32-a-ban-for-memory-sets-sound-letters-aside.md).

**Test of what is left** Leaks can begin on several nodes at once, as in [E91](E91-leaks-on-several-nodes-at-once.md). Its case `BannedLettersTest#norOnSeveralAtOnce` is expected to fail.
