# KN12. A stolen node key reads and changes everything and cannot be revoked singly, open connections are not checked again, a stolen token works until it expires or its key is retired

**Open.**

**Found by** A reading of the project's own records.

**Showed** A stolen node key reads and changes everything and cannot be revoked singly, open connections are not checked again, a stolen token works until it expires or its key is retired, and disks and backups are not encrypted.

**Takes** outside. **Evidence** reading.

**Left to try** None named.

**Test** None. A stolen key or token is the same bytes as the true one, so a case would have to revoke it first, and there is no command or setting for that. Nor is there a key with which to encrypt a disk. [The threat model](../../docs/security.md#threat-model) promises none of this.
