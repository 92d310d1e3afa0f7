# O12703. A board does not see at once that an operator has put back one of its actors

**Open.**

**Showed** In the simulator. After `tern restore-actor` of one `BoardPartition`, the ranks of `post` and `rowOf` are off until that partition's next change or the board's next check.

**Cause** The command replaces a state and runs no method, so the partition tells its collector nothing. The era that [tells of a restore](N1-a-restore-left-game-parts-at-odds.md) is the cluster's, and does not change.

**Left to try** A hook that runs when a state is put back, which would be new in the API. Until then, follow that command with `tern call BoardCollector/NAME/recount`.

**Test** `RestoredPartsTest.ranksAreRightAtOnceAfterAnOperatorPutsBackOnePartition` is expected to fail.

**Found by** Reading, while N1 was mended.
