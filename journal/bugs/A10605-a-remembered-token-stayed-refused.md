# A10605. A good token stayed refused once its key had new labels

**Fixed.**

**Found by** A test from outside, after public reports of other systems. A test of the clients found it too, as C10103.

**Showed** A login service added `alg` or `use` to its key. Tokens that a node had seen got 401 until they expired, while new ones got in.

**Cause** A key's id includes those labels, and a remembered token kept the old id.

**Fix** A remembered token that seems lapsed is verified again.

**Test** `TokenVerifierTest#aTokenThatWasSeenStaysGoodWhenItsKeyIsLabelledAnew`.
