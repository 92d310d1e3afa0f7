# E907. Added fields that shared an object got two

**Fixed.**

**Found by** A test that wrote a game from outside.

**Showed** A build added `Pet active` and a `stable` that starts with that pet. A player from before trained her only pet twice, chose it from the stable, and had it untrained.

**Cause** Each added field's initial value was cut from a new object of its own, and recorded without links. Sharing within one such field was lost too, and so was `long a = draw(), b = a`.

**Fix** The fields that a build adds to a class are cut from one object. Each recorded value is followed by its shared places (disk format 7), and the fields that a stored object lacks are read with the links among them.

A build is refused if an added field shares an object with a field that is stored already. To link it with whatever that field holds was rejected: `stable.get(0)` need not exist any more, and the value would change once that field is dropped.
If only a restore brings states that lack such a field, those actors refuse calls until a build lets it start otherwise.

Values that an earlier release recorded have no links. They are read as they always were, since callers have seen them so.

**Test** `ValuesKeptTest`, and `ValuesKeptPropertyTest` with `ADDED_FIELDS`. Both failed without the fix. `AddedFieldsTest` has the restore.
