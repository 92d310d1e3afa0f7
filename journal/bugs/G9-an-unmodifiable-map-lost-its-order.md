# G9. An unmodifiable view of an ordered map arrived in another order

**Showed** A query returned `Collections.unmodifiableMap` of zoltan, mia and bo. The caller got bo, mia and zoltan.

**Cause** Whatever was no `SequencedMap` or `SequencedCollection` was sorted by its bytes, and that view is neither.

**Fix** A collection also keeps its order if its spliterator says that it has one, which a view passes on, or if it is an `EnumSet` or `EnumMap`. Those two say nothing through a view, and are still sorted there.

**Test** `StallStateTest`, which failed before the fix.

**Cost** None.

**Attacked** By reading. The JDK's hashed sets and maps claim no order, so they are still sorted. Nothing was found.

**Found by** The reviewers of `675720e5`.
