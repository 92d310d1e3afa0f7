# X906. Tokens whose `sub` were different large numbers were one player

**Fixed.**

**Found by** A test of bad input and limits from outside.

**Showed** 110169484474386276334 and 110169484474386276335 were both the subject `1.1016948447438627E20`. They owned one actor, and of two updates under one key only one was applied.

**Cause** The JWT library reads a number that is no `long` as a `double`. It did that to the claims that rules use as well. It also replaces bytes that are not UTF-8, so José and Josè in Latin-1 were one name.

**Fix** Once a token's signature holds, `TokenVerifier` reads its claims again, with the strict and exact parser of calls. A number counts as its text, and claims that are not UTF-8 are refused.
To refuse every numeric `sub` would have shut out login services that work today.

**Cost** A second parse for each new token. A player with such a `sub` gets a new subject, and the actor of the rounded key is nobody's.

**Test** `TokenVerifierTest#numbersKeepEveryDigit` and `#claimsThatAreNotUtf8AreRefusedSinceTwoNamesWouldReadAlike`.
