# WD8. Presence takes any name

**Open.**

**Found by** A reading of Tern's defaults and documents.

**Showed** Whoever may watch a `@Presence` query runs its `joined` and `left` updates under any name, and so can pose as another.

**Left to try** Bind the name to the token's subject.

**Test** None.
