# S164. Witnesses that `tern vouch` had struck off confirmed old state

**A limit.** It takes a database that goes back, which counts as [two bad disks](../two-bad-disks.md#s164), and a second reading found no way to close it.

**Showed** Three of five nodes died, and `tern vouch` let the other two go on. Those confirmed 40 updates, and died with the primary. The three came back on their own disks, beside a standby from before the word, and confirmed old state.

**Found by** a tester who was trying to break [S131](S131-witnesses-that-share-no-node.md)'s fix, on real processes.

**Cause** The word changes the set of witnesses without most of the old one. That standby still names all five, and the three are most of them.

**Fix** None is possible. The three disks and that standby are the same, bit for bit, as if the two had died before the word and confirmed nothing. Three of five must then go on. The word says that the absent are gone for good, and the command's help now says so too.

**Test** `DatabaseGoesBackTest#threeThatAnOperatorHadStruckOffCannotKnowUntilOneOfTheTwoIsBack` shows the old read, and then the stop.
