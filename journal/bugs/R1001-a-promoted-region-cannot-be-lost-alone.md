# R1001. A promoted region cannot be declared lost while its holder runs

**Open.**

**Found by** Reading, while R901 was mended.

**Showed** Since the fix of R901, its fence is its holder's, and is refused while that answers. So with three regions, a promoted one that breaks alone needs a restore into a new cluster.

**Left to try** Have the holder's nodes stop their guest for good, and count that as its fence. They already end a guest that is declared lost. What is missing is a sure list of the nodes that run it:
its own groups know, but they are what is broken, and `store.seeds` need not name them all. A node that was missed could go on confirming, so the refusal stays.

**Test** `SitesTest#aGuestThatBreaksAloneIsLostWhileItsHolderRuns` is expected to fail.
