# M73. A copy fell dormant while its store was known to be away

**Showed** Found by reading, after [M72](M72-the-seeds-took-a-dormant-copy-for-one-in-memory.md). A region was cut off, and a copy had served through five seconds without its store. After a pause in its calls it was refused until the store came back (promise 5).

**Cause** On a crowded host an idle copy gives its memory back, and is read again when it is called. It did so even if the host knew that it could read nothing.

**Fix** No copy falls dormant while its store is in trouble, which is also when none is woken. The bounds on what copies may hold are as before.

**Test** `DormantCopyTest#noneFallsDormantWhileItsStoreIsKnownToBeAway` failed before, and passes.

**Cost** Meanwhile idle copies keep their memory, so a full host refuses the updates of busy ones sooner. A copy that fell dormant before the stall was known, which takes 2.5 s from a request, is refused as before.

**Attacked** By reading: each visit asks anew, so copies fall dormant again once the store is back, and none is woken meanwhile that would need the room. Nothing was found. The seeds cannot catch this bug if it returns, since they excuse any dormant copy; only its test does.

**Found by** A reviewer who was trying to break the fix of [M72](M72-the-seeds-took-a-dormant-copy-for-one-in-memory.md).
