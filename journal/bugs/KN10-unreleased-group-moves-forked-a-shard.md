# KN10. Moving shards between store groups forked a shard

**Partly fixed.** No fix is known for the case that is left, since nobody kept those nodes' addresses.

It was [S5](S5-old-disks-and-a-move.md), and no shard had moved.

**Found by** The simulator's seeds.

**Showed** In growth seed 1076, group 0 moved onto three new nodes, and the three founders then started on old disks with an empty `store.seeds`. They elected a second leader.
On real nodes the witnesses stopped those founders, whose evidence then stopped the sound nodes too.

**Fix** The members that replace founders keep telling them so, a machine remembers its retired replica, and evidence names the store that it is about. [Remedies](../remedies.md) has the options.

At first only founders were told. Each node now keeps every address that it saw leave any group, in the file `store/retired`, and a new node takes over its neighbours' lists. All of those are told.
The list first kept only 32, since a dead address is dialled about three times a second by each member of group 0. But only nodes that held a replica are on it, each address once, so the bound saved little and left a fork.

**Left** Nodes that retired before disk format 8 were recorded nowhere, so they are told only if they are founders. No fix is possible for the others.

Take two runs. In one, three nodes of disk format 7 lose their power, and start again. In the other they were replaced meanwhile, and start on copies of their machines from that moment.
Their disks and configurations are the same, and name no node that came since. No such node kept their addresses, so none calls them. They hear the same in both runs, and must serve in the first.

| way out | why not |
| --- | --- |
| Find the addresses in the live nodes' logs | A change of members stays there only until the next snapshot, and a node that joined later never had it. |
| Have old formats wait for an operator's word | Every honest upgrade would wait too. And a copy of a machine brings back its old release, which no later one can change. |
| Ask every address that might be a node | Nothing lists them. |

It takes old disks on most of a group, on machines that have rebooted. They give way if their `store.seeds` name one node that came since, and another region stops them as it does any old store.

**Test** `RetiredFoundersTest`, whose `thoseWhoseAddressesNobodyKeptServeUnlessTheyListANodeThatCameSince` shows what is left, and `RollbackStateTest#evidenceStopsOnlyAHostWhoseStoreHasThatColdStart`.
