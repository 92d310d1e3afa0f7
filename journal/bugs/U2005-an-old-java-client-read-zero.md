# U2005. An old Java client read 0 for a dropped field

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** Once a migration had ended, a client from before it read `level` as 0.

**Cause** The dropping build wrote nothing in place of the field.

**Fix** The mark of [U2001](U2001-a-dropped-field-came-back.md). Such a client now fails to read the result, and names the field, even if it never used that.

**Test** `EarlierBuildTest#norIsItMadeUpInAnArgumentOrAResult`.
