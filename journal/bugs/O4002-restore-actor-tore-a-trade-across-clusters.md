# O4002. `restore-actor` tore a trade with a state of another cluster

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** One backup was restored into two new clusters in turn, and an actor traded in each. It was then given its state of the first. The command did not ask, and gold was made.

**Cause** A state bore only [its era](O3002-restore-actor-tore-a-trade-after-a-promotion.md), and both clusters had the same. So their versions were compared as those of one history.

**Fix** A state that is kept, by the command, over HTTP or in Java, also names its cluster (`KeptState`). One of another cluster counts as of another era, so any recorded trade has the restore refused.

**Cost** `state=stored` gives eight more bytes. Bytes that an earlier release gave name no cluster, and are judged by their era alone.

**Test** `SiblingClustersTest#aStateOfOneIsNotPutPastATradeOfTheOther`.
