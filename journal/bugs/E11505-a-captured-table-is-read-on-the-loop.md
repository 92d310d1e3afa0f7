# E11505. A table that work captured was read whole on the loop

**Fixed.**

**Found by** a test of the changed tasks from outside.

**Showed** Work looked up one entry of a map of 300,000. Each call ran for too long, and the method was quarantined. A map that stood for an outside store was scanned from the event loop.

**Cause** `ValueHasher` walked any collection, for up to eight million parts.

**Fix** It reads 4,096 parts of a value, and only the JDK's collections that hold their own elements. The elements of a set get equal shares, so that what is read does not depend on their order.

**Cost** Pieces that differ only in what is not read [go by order](A10601-work-hears-anothers-result.md). That includes a wrapper such as `unmodifiableList`: the JDK cannot be asked what it wraps without calling that.
A build that adds a component to the records of a large value changes what is read of it, which strands work in a loop or a helper.

**Test** `WorkAcrossBuildsTest` has large values, and views of a store that notes each scan.
