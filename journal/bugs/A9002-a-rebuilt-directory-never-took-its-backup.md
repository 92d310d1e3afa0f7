# A9002. A new cluster whose directory was rebuilt never took its backup

**Fixed.** No release had it.

**Showed** A cluster was founded with `former_regions`, and its directory lost every disk before `tern restore` had given the regions their ids. Every restore then failed with "waits for any region that has joined".

**Found by** Reading. With a directory that lost everything at a random time, 8 backup seeds and one mixed seed then failed so too.

**Cause** [A rebuilt directory](../directory-members.md) awaits a topology, and only a region with an id gave one.

**Fix** A region that has none gives its topology too, if the directory's is older.

**Test** `RebuiltDirectoryTest#aRestoreIntoANewClusterEnds`, and the case after it.

**Left** A restore whose first change of the topology is lost before any host has seen it fails after 60 s, and says to repeat it.
