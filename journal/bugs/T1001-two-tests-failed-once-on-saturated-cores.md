# T1001. Two tests failed once on saturated cores

**Partly fixed.**

**Found by** A whole run of the tests, with as much other work beside it.

**Showed** `TernNodeTest#anyNodeAnswersForAnyActorAndARepeatIsAppliedOnce` found no receipt in the answer to `wait=tentative`.
`DirectoryIT#regionsThatRaceForTheSameNamesAgreeOnOneWinnerEach` had 1,500 claims fail after 15 s, with "the store's leader did not answer".

**Cause** Both are from reading. The first test repeats a call that is late, and a repeat that finds its verdict is given that, with no receipt. The answer itself was not logged.
In the second, a request or its reply was lost while the leader lived. A link that seemed silent and was gone round could do that. It has not been traced.

**Fix** The first test now demands that such an answer is the right confirmation, and tries the receipt with another actor. The second is unchanged.

**Test** Those two.
