# X160. A lapsed token ended a keyed verdict, and a socket still carried one

**Showed** In a cut, a Java client's token lapsed for 5 s and was renewed. Its keyed update ended in doubt, though it was applied. And a socket was sent the verdict of its own update 7 s after its token had expired.

**Found by** a tester, on real processes.

**Cause** The client gave up on any invalid answer to its inquiry. The socket looked at its token before requests and pushes, but not before answers.

**Fix** The client asks again while its token is not taken. The socket closes in place of any answer.

**Test** `AccessTest#aKeyedUpdateGetsItsVerdictThoughItsTokenLapsedForAWhile` and `SecurityIT#aSocketCarriesNoVerdictOnceItsTokenHasRunOut` fail without the fix.

**Cost** A call that is under way as a socket's token expires is answered only on the next socket.

**Attacked on real processes** The first script passed. A TypeScript client with tokens of 3 s then made 551 updates, some tentatively, through a cut of 6 s, and each had the right result and was applied once. A keyed Java update whose token had lapsed was still waiting after 30 s of a cut, and a repeat under a new token had its result.
