# V902. After a pause of 0.3 s, a cut-off region accepts updates but answers them in doubt, with no receipt

**Fixed.**

**Found by** A test of clients' recorded requests from outside.

**Showed** A node of a cut-off region was paused for 0.3 s. Of 30 updates that it was then sent with the default `wait=confirmed`, all got 504 `in_doubt` and no receipt. All were applied after healing.

**Cause** A node that has been behind gives its calls up early, with a fixed answer (`LoadShedder`). The tentative answer was there, but was held back for the verdict until the call's own, later deadline.

**Fix** Before it gives a call up, the node has its caller stop waiting for verdicts, for the calls made until then (`Caller.stopAwaitingVerdicts`). Only a call that is still unanswered is in doubt.
To shorten the deadline as the call is made was rejected, since the node may fall behind only afterwards.

**Test** `LoadShedderTest#aCallThatIsGivenUpGetsTheTentativeAnswerThatWasHeldBack` and `WaitsTest#aWaitForAVerdictCanBeEndedEarly`.
