# T9601. The owner of a lost epoch had its batches confirmed

**Fixed.** It took two bad disks in one group, or a PostgreSQL that went back, and a host that was cut off meanwhile.

**Found by** A whole run of the tests.

**Showed** Seed 7 of `StoreRegressionTest#aMemberThatRanOnAfterItWasDeclaredGoneSetsItsLogAside` broke `NoFork`. The checker was right.

| ms | in shard 1 |
| --- | --- |
| 10,181 | eu-1's disk is copied, and eu-3 is cut off. The epoch is 16. |
| 11,787 and 12,588 | eu-2's client is granted epochs 17 and 18, which only eu-1 and eu-2 store. |
| 14,181 | eu-1 restarts on the copy. eu-2 is cut off and declared gone, with no fence, so its client runs on. |
| 15,914 and 15,966 | The group has gone on from epoch 16. It grants 17 again, and then 18, to eu-1's client. |
| 17,389 | The cut has healed. eu-2's client repeats a batch of its own epoch 18. The group takes it for one of the new epoch 18, and confirms it. |

**Cause** A batch named its owner only by its epoch, and a store that has gone back grants its epochs again. The old owner's batch was then applied if its sequence was due, and confirmed as a repeat if that was behind.
Its fence checks passed, and a replica that had kept the lost history could answer the new owner's reads.

At first the script was blamed, since two bad disks are outside [the fault model](../../docs/promises.md#the-fault-model). But that excuses only the loss of what they held, and not an update that is confirmed afterwards.

**Fix** [An epoch bears its owner's token](../epoch-tokens.md), in Tern's own store, in PostgreSQL and in the simulator's store. Under any other token a batch or a check is stale, and a read fails.

**Cost** Four bytes for each batch, check and read, and five for shards below 128. No further message or sync.

**Test** `StoreContract#takesNothingUnderTheRightEpochAndAnotherToken`, on all three stores. `LostEpochTest` has the real store grant an epoch twice, in every timing.
`StoreRegressionTest#anOwnerOfALostEpochHasNothingConfirmed` is the script that forked, unchanged. Drawing tokens has changed the course of its ten seeds, and none of them now shows the bug.
`PostgresStoreIT` has an epoch that is granted again, and tables from before there were tokens. The planted bug is `T9601-any-token-will-do`.
