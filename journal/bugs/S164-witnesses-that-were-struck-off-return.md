# S164. Witnesses that `tern vouch` had struck off confirmed old state

**Fixed.** No operator can strike witnesses off any more. New nodes under all their names end the wait.

**Showed** Three of five nodes died, and `tern vouch` let the other two go on. Those confirmed 40 updates, and died with the primary. The three came back on their own disks, beside a standby from before the word, and confirmed old state.

**Found by** a tester who was trying to break [S131](S131-witnesses-that-share-no-node.md)'s fix, on real processes.

**Cause** The word changes the set of witnesses without most of the old one. That standby still names all five, and the three are most of them.

**Fix** `tern vouch` is gone. [Remedies](../remedies.md) says why.

**Test** `DatabaseGoesBackTest#whatTwoOfFiveConfirmedIsMissedByTheOtherThree` and `#orUntilNewNodesHaveTakenTheirNames`.
