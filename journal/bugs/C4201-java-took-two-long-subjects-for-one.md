# C4201. The Java client took two long numeric subjects for one

**Fixed.**

**Found by** Reading, in a test of the clients from outside. It was not run on real processes.

**Showed** `renewToken` took the token of 110169484474386276335 for that of 110169484474386276334, so open calls could be sent again as another player's.

**Cause** The JWT library rounds such a number. [C3002](C3002-a-change-of-subject-paid-twice.md)'s fix missed that in Java.

**Fix** The client compares the digits as they are written.

**Cost** None.

**Test** `TokenSubjectTest` fails without the fix.
