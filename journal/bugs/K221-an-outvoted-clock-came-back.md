# K221. An outvoted clock was believed once a node had been down for ten minutes

**Fixed,** but for the stated limit of [E60](E60-a-clock-that-stays-wrong.md).

**Showed** One clock of three is two hours ahead, and moves nothing. Another node is then down for 13 minutes. Up to 11 of 16 reminders fired, with 45 minutes to go.

**Cause** The median is kept for ten minutes. After that the host went back to its own clock, which it knew to be wrong.

**Fix** The host goes on by the median for as long as the clock that was outvoted is not set. To keep the median for good would not do: two nodes that wake from a suspend would never catch up.

An old median also stands while the one other node's clock agrees with it. So a clock that goes wrong after the ten minutes is outvoted too.

**Left** A node that hears no other, or that starts while only two are in touch, has no median. That is what is left of [E60](E60-a-clock-that-stays-wrong.md).

**Test** `WrongClockTest#aClockThatWasOutvotedStaysSoHoweverLongANodeIsDown` failed in all six cases. `#aClockThatGoesWrongLongAfterANodeWentDownIsOutvotedToo` is for the second rule.

**Found by** A review of [the region's clock](../region-clock.md).

**Test of the limit** `WrongClockTest#soDoTwoThatRestartWithoutTheThird`.
