# R1001. A promoted region cannot be declared lost while its holder runs

**Open.**

**Found by** Reading, while R901 was mended.

**Showed** Since the fix of R901, its fence is its holder's, and is refused while that answers. So with three regions, a promoted one that breaks alone needs a restore into a new cluster.

**Left to try** Have the holder's nodes stop their guest for good, and count that as its fence.

**Test** None.
