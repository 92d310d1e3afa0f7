# C4002. A sorted map lost one of two spellings of a price

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** The argument `{"1.5": 10, "1.50": 20}` for a `SortedMap<BigDecimal, Long>` was confirmed as `{"1.5": 20}`.

**Cause** [C1050](C1050-two-spellings-of-a-key-were-merged.md)'s fix compares keys by their bytes, which hold the scale. A sorted map ignores the scale.

**Fix** The codec refuses a map whose decimal keys come out fewer than they went in. That also guards a stored map that a later build sorts.

**Cost** Such a stored map is refused by the later build, where it lost an entry.

**Test** `JsonCallsTest#aSortedMapIsNotGivenOnePriceInTwoSpellings` fails without the fix.
