# E1106. An adapter still merged keys, if its class was no set or map

**Fixed.**

**Found by** A trial of the fixes of deploys, from outside.

**Showed** An adapted roster held a set of names, and was stored as a list. A build made their `equals` ignore case, and one member was gone after the next update.

**Cause** The fix of U901 looked only at adapted classes that are themselves a `Set` or a `Map`.

**Fix** Whenever a state is loaded, each adapted value whose stored form has collections is turned back into that form. If it then has fewer elements, at any depth, the state is unreadable.
An argument is held to that only if it is a set or a map, since a caller may send what the class is to tidy up. Arrays of primitives are not counted, because a packed form may shrink and mean the same.

It costs such a value one `toStored` and two encodings at each load.

**Test** A case of `ValuesKeptTest.itIsRefused`.
