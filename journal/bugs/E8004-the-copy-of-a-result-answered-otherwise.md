# E8004. The copy of a result of work answered otherwise

**Open.**

**Found by** a scripted simulation of the contract for tasks.

**Showed** With no fault at all, work returned the JDK's `HttpHeaders.map()`, whose keys ignore case. The task looked up `X-Granted-Gems`, found nothing, and granted 0 of 500. The compiler's advice for an HTTP response is to return just such parts of it.
`c06151e8` gave the task the map itself.

Two builds showed more. One widened a component from `Map<Integer, String>` to `Map<Long, String>`, as the manual allows: the unfinished task found no entry, and ended with a wrong update.
One renamed the record, for which the manual says that there is nothing to do: the task was stuck.

**Cause** `WorkResults` makes a `LinkedHashMap` or `LinkedHashSet` of every map or set, and `BlockingCall.returned` takes equal bytes for an equal value. It reads elements by their logged tags, whatever the component's type arguments are, and finds a record by its class's name.

**Fix** Leads: have the first run check that the original and the copy look keys up alike, and log a `TreeMap` with the JDK's known comparators as what it is. A wrapper hides its comparator, so that needs a probe, such as a key in another case.
Read each component by its generic type, and widen or refuse its elements. Say in the manual that a rename strands such a task.

**Test** `TaskAttacksTest#aMapFromWorkFindsWhatItFoundInTheWork`, `#aWidenedResultOfWorkKeepsItsValues` and `#aRenamedRecordStrandsNoTask`, in [a patch](../unlanded-task-attacks.diff).
