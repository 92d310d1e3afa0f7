# T9601. A test kept an owner of a lost epoch, and expected no fork

**Open.** The old script is kept as `anOwnerOfALostEpochHasNothingConfirmed`, which is expected to fail. The product is unchanged. The fork was real, and lies outside [the fault model](../../docs/promises.md#the-fault-model). One question about hosts is left, at the end.

**Showed** Seed 7 of `StoreRegressionTest#aMemberThatRanOnAfterItWasDeclaredGoneSetsItsLogAside` broke `NoFork`. The checker was right.

| ms | in shard 1 |
| --- | --- |
| 10,181 | eu-1's disk is copied, and eu-3 is cut off. The epoch is 16. |
| 11,787 and 12,588 | eu-2's client is granted epochs 17 and 18, which only eu-1 and eu-2 store. |
| 14,181 | eu-1 restarts on the copy. eu-2 is cut off and declared gone, with no fence, so its client runs on. |
| 15,914 and 15,966 | The group has gone on from epoch 16. It grants 17 again, and then 18, to eu-1's client. |
| 17,389 | The cut has healed. eu-2's client repeats a batch of its own epoch 18. The group takes it for one of the new epoch 18, and confirms it. |

**Cause** The script broke two stated rules, and still demanded one history.

- It had two bad disks in one group: an old copy, and a member that was declared gone. The group [may then grant an epoch again](../one-way-back.md#a-gone-member), and a batch names its owner only by its epoch.
- It declared a running node gone. `tern gone` [cuts its power first](KN6-a-node-that-was-declared-gone-but-still.md), which would have ended that client.

It passed only while no old owner's epoch and sequence met a new one's. The first suspects were `8689ea2f9`, `1cab7b18b` and `d1be16e10`, but the fork is older than they are:
of seeds 1 to 100, the old script forks in one on `178e68d5d` (91), and in four on `f9eb1b7cf` (7, 69, 91 and 94). Only seed 7 was traced.

**Fix** Two cases take its place, with the same seeds, checker and bounds. In both, the member runs on unfenced, and must set its log aside.

| case | against the old script |
| --- | --- |
| `aMemberThatRanOnAfterItWasDeclaredGoneSetsItsLogAside` | eu-1 loses its power, and keeps its disk. Every client runs throughout. No loss is accepted, so every answer binds. |
| `aMemberThatRanOnBesideAnOldDiskSetsAsideWhatTheGroupGaveUp` | The same faults and accepted loss. eu-2's clients hold still from a second before the copy until the cut, and then go on with the epochs that they had. The script now also waits until each shard has confirmed something that will be lost. |

Neither has an owner of a lost epoch that outlives the loss. That is the one thing that the old script had and these lack.

**Test** Each passes seeds 1 to 100, and fails all of its ten with the planted bug `store-gone-keeps-the-term`, as the old one did.
Neither they nor the old one notice `store-runs-through-loss`, `store-keeps-given-up-entries` or `store-votes-past-a-loss`. Another case of the class catches the first two. None of its 25 plain cases catches the third, and its parameterized ones were not tried.

| option | why not |
| --- | --- |
| Only fence the member | `aMemberThatWasDeclaredGoneBesideAnOldDiskKeepsWhatOnlyItHeld` does that, and no replica would then run through the jump. |
| Have the checker excuse the old owner | It would hide the same answer where it is a fault. |
| Skip epochs whenever a member is declared gone | Shards take such a skip for a loss, though one bad disk loses nothing. That was [S180](S180-a-gone-member-counts-as-a-loss.md). |

**Left** The fence ends only the gone node's host. A host on another node could keep a lost epoch through the same two bad disks, if it is cut off meanwhile.
Real hosts have guards that the store's simulated client lacks: [witnesses](../witnesses.md), and a stop at a commit that comes too early or at [an epoch granted again](S40-an-epoch-granted-again.md).
Whether those always stop the region before such a host has a batch confirmed was not tested. If they do not, each batch could name the cold start under which its epoch was granted, and the group could refuse any other.

**Found by** A whole run of the tests.
