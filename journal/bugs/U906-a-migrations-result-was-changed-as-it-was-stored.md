# U906. A migration's result was changed as it was stored

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** A record escapes its text in its constructor, and its accessor undoes that. As the result of a migration, `Sword & Shield` became `Sword &amp; Shield`, and was saved so. A `TreeMap` for a plain `Map` stopped sorting.

**Cause** The result was always written from its fields and read back unchecked. An update's state goes through `RoundTripCheck`, which lay in `core`, out of reach.

**Fix** That check now lies beside the codecs. Saves, migrations and the initial values of added fields all use it. A result that would not come back makes the actor refuse calls, and nothing is overwritten.

The result is checked by itself. So a sorted map for a plain `Map` is refused even where `@OnLoad`, or the constructor of the record around it, would sort it again.

**Test** `ValuesKeptTest`, and `ValuesKeptPropertyTest` with `JOIN`. Both failed without the fix.
