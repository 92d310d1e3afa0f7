# O907. An erasure kept results of up to 8 bytes

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** `tern erase` exited with 0 while a name of seven letters, which an update had returned, was in the node's files and in later backups.

**Cause** It dropped results by the method that makes room in a header, which leaves those that are too short to gain any.

**Fix** An erasure drops every result and reason in the header. It costs nothing. An actor that an earlier release erased may be erased again.

**Test** `ErasureTest#soDoesAResultOfAFewBytes`.
