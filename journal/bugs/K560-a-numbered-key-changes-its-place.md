# K560. A numbered key that was lost and repeated was applied after later updates

**Fixed.** No release had it.

**Showed** By reading. An update with a [numbered key](../numbered-keys.md) is answered as tentative, and is lost with its host. Its caller repeats the key, and does not follow the receipt.
It is then applied once, but after later updates.

**Cause** [The notes that prevent this](K18-a-resent-update-changes-its-place.md) were only for named ids, since a Java client never repeats an update that was answered.

**Fix** A numbered key's sequence starts at 2^48, by which a host knows it, and it is noted as any other key.

**Test** `UnjournaledKeyTest#soIsANumberedKey`.
