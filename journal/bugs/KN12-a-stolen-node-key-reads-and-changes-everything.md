# KN12. A stolen node key reads and changes everything and cannot be revoked singly, open connections are not checked again, a stolen token works until it expires or its key is retired

**Open.**

**Found by** A reading of the project's own records.

**Showed** A stolen node key reads and changes everything and cannot be revoked singly, open connections are not checked again, a stolen token works until it expires or its key is retired, and disks and backups are not encrypted.

**Takes** outside. **Evidence** reading.

**Left to try** None named.

**Test** None.
