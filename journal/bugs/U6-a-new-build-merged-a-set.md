# U6. A change that the schema check admitted merged the elements of a set

**Showed** Three swords in a set became one, after their class became a record or lost the component that told them apart. The next update saved that.

**Cause** Reading ignored that an element or key was there already.

**Fix** A set or map of the application's own values that comes out smaller than it was written is unreadable. The actor refuses calls on that build, and nothing is overwritten.
Strings and numbers that are listed twice are still taken as one: no build can change their `equals`, and states from before [U9](U9-half-an-emoji-was-stored-as-a-question-mark.md) may hold such twins.
Collections as keys are read back at each save, since they can be made equal in place, and an `IdentityHashMap` is not saved.

**Test** `QuietChangeOfMeaningTest`. Its three cases of swords failed without the fix. [D7](D7-a-class-that-became-a-record-lost-a-value.md) now refuses the build of the first.

**Cost** Such an actor is refused until a build tells its keys apart again. An argument that lists one record twice in a set is invalid.

**Attacked** By reading. A state from before U9 whose twins are records that hold the string is refused, and needs a build whose `equals` tells them apart. Nothing is overwritten.

**Found by** The reviewers of `675720e5`.
