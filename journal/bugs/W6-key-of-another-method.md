# W6. A key that was used again for another method was sometimes confirmed, and nothing ran

**Showed.** Of 300 calls of `takeAnySeat` under the key of an open `takeSeat`, 28 were told the first call's result.

**Cause.** A pushed verdict names a key and no method. `WatchedUpdates` gave it to every open call with that key, also one
that the copy had yet to look at.

**Fix.** A verdict that overtakes a call's first answer is held, and used only if that answer is tentative. A sibling: the
first call may be lost with its host, and the other method be accepted in its place. So calls of one caller that share a key
and differ in method take no pushed verdict, and ask by their receipts, which name the method.

**Test.** `CallerTest.aKeyThatIsUsedAgain…` and `anUpdateThatWasLostIsNotGiven…` failed without the fix. The script that
showed it passes.

**Cost.** A keyed update whose own answers are all lost is in doubt, where a pushed verdict could have ended it.

**Attacked.** One key was sent for two methods through two regions that were cut apart. The second method was rejected, and
never given the first one's result.

**Found by** The reviewers of `675720e5`.
