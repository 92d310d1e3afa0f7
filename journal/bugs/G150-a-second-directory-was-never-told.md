# G150. A second directory that shared no member with the true one ran on

**Showed** In the store's simulator, one node grew to three and a region joined. The first node was no longer a member of the directory. It came back cut off on its first disk, with its first settings, and led a directory of its own.
After the healing it joined its region's true group of shards, but led that directory for good. Its neighbours could take it for the true leader.

**Found by** A developer, while mending [G110](G110-names-of-a-second-directory-were-granted-again.md).

**Cause** A second directory [gives way](G61-a-second-directory-runs-on.md) when a true member answers one of its messages, and neither had cause to send the other any. A replica that has a leader is never retired.

**Fix** A node may hear that the directory is in several regions, and not on itself. If it has a replica that knows only its own region, that sends those members a message, which they answer as they would any other.

**Test** `OldFounderTest.ifItIsCutOffTheRegionStopsOnlyIfItHasLed` failed before. It was not tried on real processes.

**Cost** The region then stops, as in G110. Wire format 5 has one more kind of message.

**Attacked** On real processes, the first of three nodes came back on its first disk and settings while all others were paused. It served nothing, its disk was found to be old, and the region went on. It was still a member of the directory, so the case of this page was not reached.
