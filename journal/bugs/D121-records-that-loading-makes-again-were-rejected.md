# D121. Actors that hold a record which loading makes again took no more updates

**Showed** A record's constructor copied its `Set` into a `TreeSet`. Another's multiplied a price by 100, and its accessor divided it again. Both were right under `5699c756`. After the upgrade, every update of an actor that held one was rejected.

**Found by** a tester, on real processes.

**Cause** The fix of [D112](D112-a-sorted-map-stopped-sorting.md) rejected a sorted value without asking whether loading sorts it again. That of [D111](D111-an-accessor-changed-what-was-saved.md) stored a field that the constructor then changed once more.

**Fix** A save counts the sorted values of each declared type that does not sort, and passes if the state that is read back has as many. If the bytes of the fields do not load as the same state, those of the accessors are tried. They are stored only if they load as the very same fields.
The count does not tell places apart. It misses a value that stops sorting if loading also sorts another of the same type, which was not sorted before.

**Test** `RemadeByLoadingTest#whatAConstructorMakesAgainIsSaved`, which failed before the fix, and `#whatItDoesNotIsRejected`.

**Cost** A save that needs the accessors takes two more encodings and one more load. One that cannot be read back takes at least one more encoding. A state that holds both a record that needs its accessor and a value that an accessor hides is still rejected.

**Attacked on real processes** Eleven kinds of record that loading makes again were stored in both kinds of actor, beside an update that was rolled back. Their constructors scaled, encoded, checked a range, or sorted into plain, wrapped and enum collections. Ten were saved, and were the same in two regions after all nodes were killed, and the one with a comparator was rejected.
