# K221. An outvoted clock was believed once a node had been down for ten minutes

**Fixed.**

**Showed** One clock of three is two hours ahead, and moves nothing. Another node is then down for 13 minutes. Up to 11 of 16 reminders fired, with 45 minutes to go.

**Cause** The median is kept for ten minutes. After that the host went back to its own clock, which it knew to be wrong.

**Fix** The host goes on by the median for as long as the clock that was outvoted is not set. To keep the median for good would not do: two nodes that wake from a suspend would never catch up.

**Left** A clock that goes wrong while fewer than three nodes are in touch is believed once the ten minutes are over. So is that of a node which starts then, and hears of no median.

**Test** `WrongClockTest#aClockThatWasOutvotedStaysSoHoweverLongANodeIsDown` failed in all six cases.

**Found by** A review of [the region's clock](../region-clock.md).
