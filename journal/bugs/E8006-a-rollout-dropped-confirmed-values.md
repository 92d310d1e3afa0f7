# E8006. A rollout dropped values that were confirmed after the count

**Fixed.**

**Found by** a scripted simulation of counted drops.

**Showed** One build parks a prize in a field until it is claimed. The next pays at once, and drops the field. No prize was parked, so it was admitted. While the first of three nodes had it, 30 players won, and each was confirmed.
After the rollout 19 of them had nothing. Any field that is seldom set can pass the count in this way.

**Cause** The count is taken once. The last build serves on and stores into the field, and the new one carries the value along unread.

**Fix** No load passes over a value in a field that was dropped as empty. The actor refuses calls and keeps its bytes, until a build migrates the field or discards it. [The design](../counting-drops.md#what-the-count-cannot-see) has the options.

**Cost** Those 19 players wait for another deploy.

**Test** `CountedDropTest#aValueThatIsConfirmedDuringTheRolloutIsKept`. As first written it wanted the prize from the build that has no such field, which nothing could give. It now allows a refusal there, and then demands every prize from a build that migrates it.
