# D111. A record whose accessor clamps a component was saved with another value

**Showed** A purse's `balance()` gave no less than 0. An update was confirmed with a balance of -50, and the next query saw 0 at the same version.

**Found by** a tester, on real processes.

**Cause** A record was saved through its accessors. The check of [D6](D6-loading-changed-a-record.md) compares bytes, so it saw only a change that repeats.

**Fix** State is written from a record's fields. Arguments and results still go through its accessors, so that no caller is shown what one hides. An accessor is no longer a reason to read a save back.

**Test** `StoredAsItIsTest#aRecordKeepsWhatItsAccessorHides`.

**Cost** A record whose accessor undoes what its constructor does is slower to save. At first it was rejected ([D121](D121-records-that-loading-makes-again-were-rejected.md)).

**Attacked on real processes** A clamped balance of -50 was kept. Actors that release `5699c756` had stored with an accessor that undoes the constructor kept their values through the upgrade, a move and a copy in another region. But every update of theirs was then rejected, even of another field. That is D121.

**Checked** By reading, by someone who did not change the test. The case of `ReadBackProofTest` with an accessor now demands that no save is read back. That is right, since no accessor runs when state is written or read, and no other case changed.
