# L20. A key that another region had applied was called lost after an outage

**Showed** A keyed update was lost with its host, and its caller repeated it through another region, which applied it. The first region was down for 55 minutes.
16 minutes after its return, the first receipt read *rejected, lost*, which invites a second try under a new key. So it did at its heir, if it left meanwhile.

**Cause** The key horizon of [M9](M9-outcomes-expire-in-a-partition.md) waited only for journals. A lost update is in none, but its receipt can bring a withdrawal
for 19 minutes of its shard's clock, which stands still in an outage. By then the sequencer had forgotten the key, and its verdict was believed.

**Fix** Only a receipt of an earlier epoch, or of a region that has left, can be of such an update. A shard does not answer the horizon's question while any of those is recent,
or while it is fetching an estate. (Since [L23](L23-keys-pile-up-while-a-region-is-away.md) it answers for its own at once, and the asker waits.) Answers count only under the topology in which they were asked for, since a leave passes receipts on.

**Test** `RepeatedKeyTest#aKeyThatAnotherRegionAppliedIsNotCalledLostAfterALongOutage`, with a leave and without. Both failed before, and pass.
`KeyHorizonTest#aKeyIsForgottenInTheEndThoughAnotherRegionHasRestarted` sees that keys still go. The check of the topology has no test.

**Cost** For 20 to 30 minutes after a shard changes hands in any region, its counterparts forget no sequencer's key. If that happened more often, they kept them all; see [L23](L23-keys-pile-up-while-a-region-is-away.md).

**Attacked** In the simulator, a key was still forgotten beside an idle region (after 51 minutes), after a leave (31), after a restart of its own region (67), and while another restarted every 25 minutes (91).
With a restart every 15 it was still kept after four hours, which is the cost above. By reading, no way to a wrong answer was found.

**Found by** A reviewer who was trying to break a neighbouring fix.
