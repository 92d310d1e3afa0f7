# WD10. A cluster that skips a migrating build loses the old value

**Open.**

**Found by** A reading of Tern's defaults and documents.

**Showed** Only a cluster that has run the build with `@MigratedFrom` knows that the dropped field fed the new one. Any other gives every actor the initial value.

**Left to try** Keep the link in the code that drops the field.

**Test** None.
