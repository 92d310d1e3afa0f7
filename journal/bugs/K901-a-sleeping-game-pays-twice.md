# K901. A game that slept in mid-call, and repeated the call as the manual says, paid twice

**Fixed.**

**Found by** A test from outside of what follows once outcomes are forgotten.

**Showed** A C# game was suspended for 21 minutes before its answer came. On waking it was told `InDoubtException`, and repeated the call under that key. `Spend(30)` took 60 gold.

**Cause** A client dated any key that it was given from now, so the repeat looked young. It remembered that the key was in doubt, but not since when. The TypeScript and Java clients did the same.

**Fix** All three remember the region's time of the first call with each key that is in doubt, and date a repeat by it. A late repeat gets the first outcome if that is kept, and otherwise stays in doubt.
Once a repeat is confirmed or rejected the date is dropped, so the key can name a new call later. To send no repeat after 15 minutes would be simpler, but would give up outcomes that are still kept.

**Cost** Another client, or one that has had 4,096 other doubts since (65,536 in Java), cannot know the date. For it a key names one call for 15 minutes, as promised.

**Test** `ARepeatAfterALongSleepBearsTheDateOfTheCallThatIsInDoubt` in C#, its like in `scripted.test.ts`, and `InDoubtKeysTest#aLateRepeatIsNoNewCallUntilItsKeyIsSettled`.
