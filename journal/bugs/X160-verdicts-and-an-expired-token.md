# X160. A lapsed token ended a keyed verdict, and a socket still carried one

**Showed** In a cut, a Java client's token lapsed for 5 s and was renewed. Its keyed update ended in doubt, though it was applied. And a socket was sent the verdict of its own update 7 s after its token had expired.

**Found by** a tester, on real processes.

**Cause** The client gave up on any invalid answer to its inquiry. The socket looked at its token before requests and pushes, but not before answers.

**Fix** The client asks again while its token is not taken. The socket closes in place of any answer.

**Test** `AccessTest#aKeyedUpdateGetsItsVerdictThoughItsTokenLapsedForAWhile` and `SecurityIT#aSocketCarriesNoVerdictOnceItsTokenHasRunOut` fail without the fix.

**Cost** A call that is under way as a socket's token expires is answered only on the next socket.
