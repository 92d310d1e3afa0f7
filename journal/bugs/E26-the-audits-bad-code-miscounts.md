# E26. The audit's `bad-code` miscounted, and never ran half of its poisons

**Showed** It failed `bad-letter-accounted-for` three times. And `throw`, `huge-array` and `fill-heap` never ran in a single-instance update, a letter or a reminder.

**Cause** A call, a letter and a reminder all run `Trap.act`, so each kind of poison is three stops, and its player was banned before his second kind. That his letters then died was [E12](E12-a-ban-throws-away-accepted-work.md).

**Fix** Each kind that has to be stopped has a player of its own, the letter goes first, and bans are released after each kind. No check was changed.

**Test** `BadCodeCountTest` shows the count. The scenario was run three times on overloaded cores. The first two runs showed [faults of E12's fix](E32-a-ban-for-memory-sets-sound-letters-aside.md), and no other violation.
The third lost one node, and was cut off before its verdict. A fourth failed, as told below. The fifth, on `c4556aa9` with E34 mended, passed every check, also on overloaded cores.

**Cost** None.

**Attacked** Someone who did not write the change ran it once, on overloaded cores. It **failed** `heap-costs-one-node`, which was [E34](E34-a-leak-costs-a-second-node.md), and had no other violation.
By reading, no check was loosened, and more poisons run. The releases do hide how bans of different kinds of poison add up, which the later steps still meet.

**Found by** The reviewers of `675720e5`.
