# T1001. Two tests failed once on saturated cores

**Partly fixed.**

**Found by** A whole run of the tests, with as much other work beside it.

**Showed** `TernNodeTest#anyNodeAnswersForAnyActorAndARepeatIsAppliedOnce` found no receipt in the answer to `wait=tentative`.
`DirectoryIT#regionsThatRaceForTheSameNamesAgreeOnOneWinnerEach` had 1,500 claims fail after 15 s, with "the store's leader did not answer".

**Cause** Both are from reading. The first test repeats a call that is late, and a repeat that finds its verdict is given that, with no receipt. The answer itself was not logged.
In the second, a request or its reply was lost while the leader lived. One way for that is now known. The transport replaces a connection that has been silent for a second, directly or through a relay, and resets the old one 2 s later.
It told nobody, since that is no sign of a death. A reply that was still owed on the old one was lost, while probes on the new one were answered, so the request waited its full 15 s. A commit could wait so too.
No log of the run was kept, so it is not proved that this is what happened in it.

**Fix** The first test now demands that such an answer is the right confirmation, and tries the receipt with another actor. A peer now says which messages went on a connection that was given up (`Peer.lostThroughMs`), and the store's client fails just those, within 50 ms.

**Left** The second test is unchanged, and does not repeat a claim as a host would. So a leader that is starved for seconds can still fail it.

**Test** Those two. `TransportTest#aPeerSaysWhichMessagesWentOnTheConnectionThatWasReplaced` and `GroupClientTest#failsOnlyWhatWentOnAConnectionThatWasReplacedThoughTheLeaderAnswersProbes` fail without the fix.
