# O4201. Two messages hid their cause

**Fixed.**

**Found by** A test of the configuration file as editors save it, and a test of promotions from outside.

**Showed** A file with a byte-order mark or a no-break space was refused with "Unknown token". One in UTF-16 was refused with "check the path". After a promotion onto a leaving region, `tern status` spoke of a standby "in null".

**Cause** The first two passed on what the parser and the decoder said. The third printed a holder that there was not.

**Fix** The message names the line's first character outside ASCII, or says that the file is not in UTF-8. A standby without a holder names none.

**Cost** None.

**Test** `ConfigFileTest#aCharacterThatAnEditorDoesNotShowIsNamed` and `#aFileInAnotherEncodingIsNotCalledAWrongPath`, and `StandbySummaryTest#aLateStandbyThatHasNoHolderNamesNone`.
