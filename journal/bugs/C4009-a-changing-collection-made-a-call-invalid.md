# C4009. A thread-safe collection that changed made a sound call invalid

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** A game server passed its concurrent set of online players. Now and then the call was *invalid*, with a size that exceeded the bytes left.

**Cause** The codec wrote the size, and then whatever elements the set had by then.

**Fix** It writes from a copy, unless the collection has the class that a load gives it. None of those is thread-safe. The copy of a concurrent set or map has each key once, which a first fix missed (C4105).

**Cost** One copy of each such collection that is written.

**Test** `ChangingCollectionsTest` fails without the fix.
