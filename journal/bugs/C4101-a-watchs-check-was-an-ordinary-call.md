# C4101. A watch's check was an ordinary call

**Fixed.**

**Found by** A test from outside of the first fix of [C4004](C4004-a-new-watch-was-given-a-value-from-before-a-cut.md). No release had it. C4102, C4103 and C4106 are this bug too.

**Showed** A new listener of a quiet watch moved the actor, if the first had watched through `moveHere()`. Where that was forbidden, it got no value. It waited up to 5 s for a query that reads the clock. And 600 of them used up a player's rate.

**Cause** The client checked its old value by a query, with the first listener's options.

**Fix** It makes no query. It renews the watch, and asks for any later evaluation.

**Cost** None.

**Test** `WatchTest#aNewListenerMakesNoCallAndSoMovesNothing` fails without the fix. The four scripts that found it were run again.
