# C1050. Two spellings of a map's key were merged

**Fixed.**

**Found by** A test of the clients and connectors from outside.

**Showed** A JSON argument had one instant in two offsets as keys of a map. The call was confirmed with only the last value.

**Cause** The parser refuses only names that are spelled alike, and the codec lets strings, numbers and times be listed twice.

**Fix** `FromJson` refuses a map in which two such keys have the same bytes. A set may still list one twice, since that loses nothing. To refuse it in the codec would have stranded calls that are stored already.

**Test** The case `dated` of `JsonCallsTest`.
