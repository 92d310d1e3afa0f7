# O11207. A restore admitted a cluster that gave players other subjects

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** Two issuers' `subject_prefix` were swapped in the new cluster's file, and the restore succeeded. A player was refused his actor, and the other service's user of that name read it.

**Cause** `SubjectPrefixFile` checked only default prefixes, as it does when a node starts.

**Fix** A restore holds every issuer to the prefix that the backup noted. The error says which line to take out of that note if the change is meant.

**Cost** None. Entries that share one `issuer`, or have none, are noted as one, so a swap between those is not seen.

**Test** `SubjectPrefixFileTest#soAreThePrefixesThatItsEntriesGive`.
