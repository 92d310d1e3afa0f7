# N61. A region took another region's vector for its own

**Fixed.**

**Found by** The simulator's standby seeds, in 2 of 400.

**Showed** A gate asked about a store group that its region did not have. Its host's vector had the positions of another region's logs.
Positions that a region's own logs may never reach keep its gate shut until it begins a new term. A vector of a later term would have passed for the directory's word that nothing need wait.

**Cause** Messages between a region's hosts [bear all that their sender has seen](../standby.md), and so does every answer on that network. The host of a sequencer had begun to answer other regions on it, about versions that they had shown unsaved.
Earlier releases did so only for a request that had reached the wrong region's address.

**Fix** Such a message names its sender's region, and a host of another region leaves its vector unread. That covers every protocol on that network.

**Cost** One byte in each such message.

**Test** `ForeignNeedsTest`, and the planted bug `N61-foreign-needs-are-taken`.
