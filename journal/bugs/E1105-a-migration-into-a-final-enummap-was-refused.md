# E1105. A migration into a final `EnumMap` was refused

**Fixed.** No release had it.

**Found by** A trial of the fixes of deploys, from outside.

**Showed** A method returned `Map.of(...)` for a `final Map` that starts as an `EnumMap`. Every stored actor refused its calls.

**Cause** The check that the fix of U906 added wrote the result in the order of its bytes, and the loaded map in that of its constants.

**Fix** The result is first poured into a new collection of the field's kind, as an update would do.

**Test** A case of `ValuesKeptTest.itIsKept`.
