# D111. A record whose accessor clamps a component was saved with another value

**Showed** A purse's `balance()` gave no less than 0. An update was confirmed with a balance of -50, and the next query saw 0 at the same version.

**Found by** a tester, on real processes.

**Cause** A record was saved through its accessors. The check of [D6](D6-loading-changed-a-record.md) compares bytes, so it saw only a change that repeats.

**Fix** State is written from a record's fields. Arguments and results still go through its accessors, so that no caller is shown what one hides. An accessor is no longer a reason to read a save back.

**Test** `StoredAsItIsTest#aRecordKeepsWhatItsAccessorHides`.

**Cost** A record whose accessor undoes what its constructor does could be stored. Updates that hold one are now rejected, as in D6.
