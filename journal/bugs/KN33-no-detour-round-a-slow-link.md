# KN33. Traffic does not go round a link that is only slow or lossy

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** It goes round one that is silent, and now also one that refuses connections. See [detours](../detours.md).

**Left to try** Compare the direct round trip with that of a relay.

**Test** `RefusingLinkTest` shows the part that is fixed. The rest has none. Detours are the real transport's, and the simulator has no relays. In real time, busy cores can make a slow link look silent, so a case would pass now and then.
