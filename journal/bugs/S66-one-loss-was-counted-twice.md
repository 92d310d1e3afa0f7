# S66. One accepted loss was counted twice

Fixed. All but the last paragraph tells of the time before that.

**Showed** In the simulator, once it again left `store.seeds` empty at a restart. After one `tern accept-loss` the group's members reopened a second time, and it had used two of the 31 losses that it can accept. The second gave up nothing.

**Cause** An emptied member goes on asking until it hears from a leader. If the new leader's answer came just before its first entries, the guard still saw an emptied disk, a gone member and the operator's word, and so went past a loss again.

**Fix** A replica that has been admitted overlooks such a verdict, unless the group has no leader, or its log is past a later loss. That is as if the answer had been dropped.

**Test** `StoreRegressionTest.aLossIsNotAcceptedOverTheHeadOfAMemberThatTheLaggardNeverHeardOf` fails in its fifth timing without the fix, and passes with it.

**Cost** None.

**Left** A member that restarts before it has caught up, while the word holds, still counts another loss. `CountedLossesTest#alsoIfTheEmptiedMemberRestartsBeforeItHasCaughtUp` is expected to fail.
No safe fix is possible. Its half-filled disk could be an old copy, made at that moment. The member may since have caught up, and confirmed entries in a later term with the one that is now gone, unknown to the leader.
The guard hears the same answers in both cases, and in the second only a new loss keeps that term from being used twice.

**Attacked** By reading: a later loss still reopens the replica if the group has no leader, or once any log is past it. An overlooked verdict does renew the list of those who admitted the replica, which a dropped answer would not. No harm was found in that.

**Found by** A reviewer who was trying to break a neighbouring fix.

**Closed** Losses are no longer accepted or counted; see [one way back](../one-way-back.md). The terms may still jump twice for one gone member, which costs nothing and has no limit. `CountedLossesTest` gave way to `GoneMemberTest`, which restarts a member at that moment, and `RejoinGuardTest.aGoneMemberIsNoLossHoweverOften…`. Both fail with the planted bug `store-gone-member-counts-as-loss`.
