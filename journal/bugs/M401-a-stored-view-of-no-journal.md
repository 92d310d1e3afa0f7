# M401. A stored view of an empty journal kept its copy from loading

**Showed** A cold copy was cut off. One update was stopped for running too long, and another was malformed within a second. After a restart the actor's calls were refused.

**Found by** Reading when a view is due to be stored.

**Cause** The stopped run counted as work, so the view was stored though nothing was queued. An index of no batches gives no position, and the check of it ends the shard's epoch at each load.

**Fix** A view is stored only while the journal has updates.

**Test** `EmptyViewTest` failed before.
