# K8. A PostgreSQL database that goes back in time is not noticed

**Shows** A region's schema is restored from a dump, after an actor has moved away. The region serves its old state as confirmed, so the actor lives twice.

**Cause** The store's identity is checked, but not its progress, and a dump has the same identity.

**Fix** Not tried yet. The marks that would catch [K7](K7-disks-that-go-back-together.md) would catch this too.

**Test** `./tern bugs K8`.
