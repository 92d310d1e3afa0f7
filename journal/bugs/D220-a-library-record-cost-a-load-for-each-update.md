# D220. A record that copies its list cost its actor a save and a load for every update

**Showed** A guild held 5,000 records from the studio's own library, whose constructor calls `List.copyOf`. Before the upgrade it confirmed 916 updates a second.
Afterwards it confirmed 46, and other calls were refused or in doubt. No answer was wrong.

**Found by** a review of [D202](D202-a-collection-differed-until-it-was-loaded.md), in an upgrade of real processes.

**Cause** An immutable list counts as one that a load would replace, unless the record is known to make it. That was known only from source, and only of `all = List.copyOf(all)` and one other spelling.
A load made the same list again, so the next update loaded again.

**Fix** `FrozenComponents` follows a constructor's branches, and `CompiledConstructor` does so in the bytecode of a record that has no source. The guild then confirmed 998 a second.

**Test** `CollectionCheckTest#withARecordOfTheSourcesOrOfALibrary`. Six spellings failed before from source. The planted bug `D220-library-record-not-read` takes out the rest.

**Left** The cost stays for a constructor that copies through a helper or into a library's own collection, or that has a `try` or a `switch` and no source.
It stays too for a library's class with a `final` `HashMap`, whose order only a load makes the same everywhere. A library that stops copying is not noticed until the actors are compiled again.

**Test of what is left** `CollectionCheckTest#withARecordThatCopiesThroughAHelper` is marked as expected to fail. The actor is loaded anew after its update.
