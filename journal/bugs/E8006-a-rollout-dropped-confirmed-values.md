# E8006. A rollout dropped values that were confirmed after the count

**Open.** The manual warns of it.

**Found by** a scripted simulation of counted drops.

**Showed** One build parks a prize in a field until it is claimed. The next pays at once, and drops the field. No prize was parked, so it was admitted. While the first of three nodes had it, 30 players won, and each was confirmed.
After the rollout 19 of them had nothing. Any field that is seldom set can pass the count in this way.

**Cause** The count is taken once. The last build serves on and stores into the field, and the new one carries the value along unread.

**Fix** A lead: once the drop is recorded, have a host of the last build refuse an update that leaves a value there, as one that meets a newer state does. `DroppedValues` finds those by the recorded schemas. Count again after every host has heard of that, and only then let the new build serve.
Less would be to count again after the rollout, and list the actors, whose bytes still hold the values.

**Test** `DropAttacksTest#aValueThatIsConfirmedDuringTheRolloutIsKept`, in [a patch](../unlanded-task-attacks.diff).
