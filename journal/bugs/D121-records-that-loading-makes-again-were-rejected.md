# D121. Actors that hold a record which loading makes again took no more updates

**Showed** A record's constructor copied its `Set` into a `TreeSet`. Another's multiplied a price by 100, and its accessor divided it again. Both were right under `5699c756`. After the upgrade, every update of an actor that held one was rejected.

**Found by** a tester, on real processes.

**Cause** The fix of [D112](D112-a-sorted-map-stopped-sorting.md) rejected a sorted value without asking whether loading sorts it again. That of [D111](D111-an-accessor-changed-what-was-saved.md) stored a field that the constructor then changed once more.

**Fix** A save notes the place of each sorted value whose declared type does not sort, and passes if the state that is read back sorts in the same places. If the bytes of the fields do not load as the same state, those of the accessors are tried. They are stored only if they load as the very same fields.
At first it only counted them, and so missed a value that stopped sorting while loading sorted another of the same type.

**Test** `RemadeByLoadingTest#whatAConstructorMakesAgainIsSaved`, which failed before the fix, and `#whatItDoesNotIsRejected`, whose `SortedLeft` passed the count.

**Cost** A save that needs the accessors takes two more encodings and one more load. One that cannot be read back takes at least one more encoding. A state that holds both a record that needs its accessor and a value that an accessor hides is still rejected.

**Attacked on real processes** Eleven kinds of record that loading makes again were stored in both kinds of actor, beside an update that was rolled back. Their constructors scaled, encoded, checked a range, or sorted into plain, wrapped and enum collections. Ten were saved, and were the same in two regions after all nodes were killed, and the one with a comparator was rejected.

**Attacked again** On real processes, records that sort again into wrapped `TreeSet`s and `EnumSet`s, some empty, were put in `Set.of` and in nested `Map.of`, whose places are known only once their bytes are sorted. Both kinds of actor saved them, and showed the same after the node was killed.

**Test of what is left** `RemadeByLoadingTest#alsoBesideAValueThatAnAccessorHides` is expected to fail.
