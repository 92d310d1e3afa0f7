# U40. A proved query changes a collection that changes when it is read

Fixed in part.

**Showed** An update of a large actor stored a `LinkedHashMap` in order of access. A query's `get` moved a key, and the next query saw another order at the same version. Nothing of that is saved.

**Cause** [U19](U19-a-query-changed-the-state.md)'s proof trusts `get`. The compiler checks what a field starts as, but not what an update puts there.

**Fix** Queries no longer share an object that an update has run on. They share one that was decoded, whose collections are Tern's own.

**Left** A tentative view with updates pending has no bytes to decode, and its proved queries still share its object. To end that, each would cost a save and a load of the whole state; that was not tried.
By reading, an `@OnLoad` method or a record's constructor can also put such a map in a decoded object.

**Test** `UnprovedPurityTest#aLookIntoAMapInOrderOfAccessChangesNoOtherAnswer` failed before. `#norThatOfATentativeView` is expected to fail.

**Cost** One more decoding of a large state, for the second query after an update.
