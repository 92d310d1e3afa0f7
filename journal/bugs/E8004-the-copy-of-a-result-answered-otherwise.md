# E8004. The copy of a result of work answered otherwise

**Fixed,** but for a build that changes the elements of a collection which is in no record.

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

**Left** Nothing at run time says which type a call of `blocking` has. So a bare `Map<Integer, String>` is given to a build that expects `Long` keys, and a renamed top-level record leaves its task stuck. The manual says both.

**Test** `TaskAttacksTest#aMapFromWorkFindsWhatItFoundInTheWork`, `#aWidenedResultOfWorkKeepsItsValues` and `#aRenamedRecordStrandsNoTask`. `#aRecordIsNotTakenForItsTwin` and `WorkResultsTest` guard the other side.
