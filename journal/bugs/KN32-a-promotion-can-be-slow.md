# KN32. A promotion may take over 60 s, and a starved region may choose a far standby

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** A region that was starved of CPU as it began could measure its nearest region as far, and kept the standby that it then chose. The Kubernetes files lacked a port for a promoted region.

**Fix** They have one. For a minute after it has chosen, a region takes any that turns out to be nearer by a tenth, by [a succession](../standby-succession.md).

A promotion also took two round trips for each 4 MB that only the spare held. It now reads the next page while it adds the last, which halves that.

**Remains** It takes over 60 s if one group of the standby was about two gigabytes behind, by arithmetic. No design bounds that time, since the bytes must cross the link.
More pages could be under way, but where one begins is known only from the one before, and on a thin link they would all time out together.

**Test** `SitesTest#aNewRegionThatChoseAFarStandbyTakesANearerOne`, and `LongTailTest`.

**Test of what is left** None. It takes a standby that is gigabytes behind, and the simulator would hold that in memory several times, which is too much for a quick case. A smaller backlog on a narrow link would show only the time that no design can save.
