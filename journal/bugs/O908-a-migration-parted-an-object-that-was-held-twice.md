# O908. A migration parted an object that was held twice

**Fixed.**

**Found by** A test of the operator's tools from outside. A test that wrote a game found it too, as E901.

**Showed** A list of items became a map of the very same objects, one of which was also wielded. Five confirmed updates sharpened the wielded sword, and the one in the map stayed blunt.

**Cause** The method's result was copied through bytes by itself, with no links to the rest of the state or within itself.

**Fix** The result is still saved and loaded, now with its links. Wherever it holds an object of the arguments that is unchanged, in its bytes and in which objects it holds, the load takes the stored object in its place.
If it holds a changed one that another field keeps too, the actor refuses calls and the log names the method. A collection that is itself the old field, and that nothing else held, stays each method's own, as it was.

| rejected | why |
| --- | --- |
| Pass the stored objects themselves | One method's change reaches the next, which is [U905](U905-two-migrations-of-one-field-shared-its-value.md). |
| Assign the result as it is | A `List.of` or a `HashMap` would behave otherwise than after the next load, and differently on two machines. |
| Write a change back into the shared object | Filtering a list would take items from a field that remains. |

A migration now saves the old fields and the result several times where it saved the result once. That is paid at each load until the actor is saved.
On a busy machine, a state of 5.7 MB with 600,000 objects in the old field took 0.7 to 1.8 s to load, where it took 0.1 to 0.6 s. So one that large may need a higher `host.run_limit_ms` while it is migrated.
The watchdog took that work, and all reading of a state with links, for a load that stands still, and gave it only the plain limit. It now sees both as progress.
What an earlier release has parted and saved stays two objects.

**Test** `ValuesKeptTest`, and `ValuesKeptPropertyTest`, which compares 300 random states for each kind of migration with what plain Java makes of them. Both failed without the fix.
