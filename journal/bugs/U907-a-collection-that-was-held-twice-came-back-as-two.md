# U907. A collection that was held twice came back as two

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** One `EnumMap` in the `final` fields of two objects, or one `LinkedList` as a `List` and a `Deque`, was confirmed. After a load, changes showed through only one field.

**Cause** The compiler took every `final` field to own its collection, though one of an enum need not start as `new`. And a save passed in silence over an object that was held as two types, or did not look for it.

**Fix** Only a `final` field that visibly starts as a new collection owns it. With any other, each save is read back. A save objects to an object that would be loaded as two classes, be that through an adapter. Either way the update is rejected.

To refuse such `final` fields in the compiler would have broken the sound ones that a constructor fills. It costs those a load and a save more for each save. An actor with a list and a deque of one type, or a mutable adapted class, now looks for links.

**Test** `SharedObjectsTest`, of which two cases failed without the fix. One of them replaces a case that asserted the split of the `LinkedList`.
