# U43. A caller that had dropped a component was rejected as too old

The guard that this page describes, and its tests, are gone. A parameter [can no longer gain a field](../missing-values.md).

**Showed** While the drop of `Sword.runes` rolled out, a host of the earlier build rejected a `wield` of the later one, and told its caller to be built again. New nodes' tasks, gateways and copies make such calls.

**Cause** [K11](K11-old-caller-erased-a-component.md)'s fix took every missing component for one that its caller had not heard of.

**Fix** A component that the cluster's latest schema has dropped is not missed.

**Test** `NewComponentTest#norIsACallerThatHasDroppedItTakenForAnOlderOne` fails without the fix, for both kinds of actor.

**Cost** None. The call is still rejected by a host that has yet to hear of the drop, or if the record was renamed with it, or shares its name with another.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [K11](K11-old-caller-erased-a-component.md).
