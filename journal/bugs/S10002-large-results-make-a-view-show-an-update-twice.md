# S10002. Large results made a tentative view show an update twice

**Fixed.**

**Found by** A test of the core from outside.

**Showed** An actor confirmed 600 keyed updates that each returned 40 KB. Another region read it, was cut off, and was sent the last 20 keys again. Its view had 13 of them twice.

**Cause** The sequencer looks for a copy's missing keys among its stored verdicts, and stopped after 8 MiB. It did not say so, and the copy took every key that it lacked for a new one.

**Fix** A push says through which version it may have left keys out. The copy saves that gap with the state, and fetches the keys. Until then no view runs a chosen key on that state.
This is a part of [one rule](../keys-of-other-regions.md#no-key-is-missing-without-a-trace), whose page has the costs.

**Test** `RepeatsInViewsTest`, and `MissingKeysTest#afterALongPartitionTheCopyFetchesThemAll`.
