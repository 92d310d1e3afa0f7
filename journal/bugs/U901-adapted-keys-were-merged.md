# U901. Adapted keys were merged

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** A map's keys were names, which an adapter stored as strings. A build made their `equals` ignore case. `Ana=900, ana=5` was read as `Ana=5`, and the next update saved that.

**Cause** The check of U6 objected only if the key's stored shape held a record or class. The shape shows no adapter, and does not tell an array from a list.

**Fix** The check asks the key's codec. Only strings, numbers, times and enums, or an `Optional` of one, may still be listed twice. [An adapter that stores collections](E1106-an-adapter-still-merged-keys.md) is checked as well.

To object only where the keys' bytes differ would have missed two equal arrays that become one list. It costs this: an argument that lists one list or adapted value twice in a set is invalid, as with a record.

**Test** The last five cases of `ValuesKeptTest.itIsRefused`, which failed without the fix.
