# N10. An HTTP update that is sent again takes a later place

**Partly fixed.** It is what [K18](K18-a-resent-update-changes-its-place.md) had left.

**Found by** A review of the stated limits.

**Showed** A keyed update was answered as tentative, and lost with its host and that host's neighbours. Another region had a note of it. Its repeat was still applied as a new call, after later updates.

**Cause** A successor asked for notes once, and waited 250 ms. It never asked a region that was cut off in that moment, and did not wait for one that is far away.

**Fix** It asks each keeper until that has answered, once a second for the 15 minutes that a note lasts. It waits for a region in reach as long as that one's round trip and 100 ms, from 250 to 750 ms.
A flat 750 ms was tried, and had a tentative update refused as a cut began.

In a partition it must take new keys, and cannot tell this one from them. But the sequencer's host keeps notes too, and each now says when its update was answered. An update that the region took *later* under that key is a repeat which its journal did not know, and the sequencer rejects it as lost.
A first attempt that was journaled after all has an earlier time, and is confirmed. So the journal needs no new mark. Both times are of one region's clock. If that is set back, a repeat may pass, or a first attempt be rejected as lost.

**Cost** While a keeper is silent, the shard has a timer each second. A note has six more bytes on the wire, and one more object on the heap.
While a shard has a note that is over a second old, as after a cut has swallowed the word to forget it, its sequencers read each batch once more. That lasts up to 15 minutes.

**Left** The repeat takes a later place if neither the successor nor the sequencer has its note: all that were told have restarted, its shard has moved to another host there, or a host had over 65,536. For a note that nobody has, [no fix is possible](K18-a-resent-update-changes-its-place.md#what-no-server-can-do).

So it does if the sequencer is inside the partition too, and the only note outside. That side then holds the same bytes as in a history with no first attempt. To be safe it would have to confirm no chosen key for 15 minutes after each failover in a partition, nor any update behind one. That refuses ordinary use, and was not built.

**Test** `LateNotesTest`. Its `#aRepeatKeepsItsPlaceIfItsSequencerIsInsideThePartitionToo` is expected to fail.
