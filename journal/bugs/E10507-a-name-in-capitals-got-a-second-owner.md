# E10507. A name in capitals got a second owner

**Fixed.**

**Found by** A live-ops season that was played from outside.

**Showed** "Weiß" and "WEIẞ" had two owners. So had a Greek name with "ΐ".

**Cause** To put a name in capitals and then in small letters is no case folding. The capital sharp s came out as a small one, and some accents came out in two forms.

**Fix** It is done twice, which makes every letter one name in all its cases and forms. Names in their usual spellings keep their keys.

A name that was claimed in one of the rare spellings has another key now. Only digests are stored, so Tern cannot find those. `UniqueName.carryOver` moves one, given the name, and the changelog has that step.

**Cost** Until that step is taken, such a name is free for others.

**Test** `NameFoldingTest` tries every letter of Unicode, and a key that `73e3d2378` stored.
