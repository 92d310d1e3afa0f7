# N10. An HTTP update that is sent again takes a later place

**Partly fixed.** It is what [K18](K18-a-resent-update-changes-its-place.md) had left.

**Found by** A review of the stated limits.

**Showed** A keyed update was answered as tentative, and lost with its host and that host's neighbours. Another region had a note of it. Its repeat was still applied as a new call, after later updates.

**Cause** A successor asked for notes once, and waited 250 ms. It never asked a region that was cut off in that moment, and did not wait for one that is far away.

**Fix** It asks each keeper until that has answered, once a second for the 15 minutes that a note lasts.

**Cost** While a keeper is silent, the shard has a timer each second.

**Left** The repeat takes a later place if it comes while no keeper of its note can be heard, or if there is none: all that were told have restarted, or were cut off from the host.
A wait of 750 ms for distant regions was tried, and had a tentative update refused as a cut began. So a note abroad also misses if it takes over 250 ms to come, if its shard has moved to another host there, and a host keeps 65,536.

For a note that nobody has, [no fix is possible](K18-a-resent-update-changes-its-place.md#what-no-server-can-do). For one that is out of reach, the successor must take new keys by promise 5, and cannot tell this one from them.
The sequencer could reject it afterwards, if it has the note. But the first attempt may have been journaled after all, and it would then reject that. The journal would have to say which updates were taken without the notes. That was not built.

**Test** `LateNotesTest`. Its `#aRepeatInsideThatPartitionKeepsItsPlace` and `#theSuccessorWaitsForARegionThatIsFarAway` are expected to fail.
