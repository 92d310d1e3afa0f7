# E8004. The copy of a result of work answered otherwise

**Fixed.**

**Found by** a scripted simulation of the contract for tasks.

**Showed** With no fault at all, work returned the JDK's `HttpHeaders.map()`, whose keys ignore case. The task looked up `X-Granted-Gems`, found nothing, and granted 0 of 500. The compiler's advice for an HTTP response is to return just such parts of it.
`c06151e8` gave the task the map itself.

Two builds showed more. One widened a component from `Map<Integer, String>` to `Map<Long, String>`, as the manual allows: the unfinished task found no entry, and ended with a wrong update.
One renamed the record, for which the manual says that there is nothing to do: the task was stuck.

**Cause** `WorkResults` makes a `LinkedHashMap` or `LinkedHashSet` of every map or set, and `BlockingCall.returned` takes equal bytes for an equal value. It reads elements by their logged tags, whatever the component's type arguments are, and finds a record by its class's name.

**Fix** - A map or set is logged with its `KeyOrder`. The JDK's wrappers hide `SortedMap`, but their spliterator shows the comparator. One with an unknown comparator, or that finds a key in another case without any, is not logged ([E8005](E8005-a-card-was-charged-at-every-retry.md)).
- Each component is read by its `DeclaredType`, with its type arguments. Numbers are widened, and any other mismatch leaves the task listed.
- `RenamedRecords` finds a record whose name is gone: by the type that is declared for it, or as the only record of its former file with those components.
  It must have had no interface and no twin, since its name could then have been the result, as with `Approved(id)` and `Declined(id)`.

Nothing at run time said which type a call of `blocking` has, so a bare `Map<Integer, String>` was still given to a build that expects `Long` keys.
The compiler's `TaskWeaver` now writes that type into the class file, at the call or at that of a helper which takes the context and the work. The whole result is read by it.
To refuse a collection that is in no record would have broken the commonest result, a list of rows.

**Left** Code that casts an `Object`, or a generic helper that wraps the work in work of its own, gives the compiler no type to record. The manual says so.

**Test** `TaskAttacksTest#aMapFromWorkFindsWhatItFoundInTheWork`, `#aWidenedResultOfWorkKeepsItsValues`, `#theElementsOfABareCollectionAreWidenedToo`, `#aBareCollectionOfOtherElementsLeavesItsTaskListed` and `#aRenamedRecordStrandsNoTask`. `#aRecordIsNotTakenForItsTwin` and `WorkResultsTest` guard the other side.
