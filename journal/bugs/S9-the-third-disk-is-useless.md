# S9. With several regions, two lost disks make the sound third one useless

**Shows** Two of a region's three disks are wiped. `tern accept-loss` is refused, and `tern backup` fails. The region must go back to its last backup, though
the third disk lacks at most the last moments.

**Cause** The refusal is right, since other regions would remember what this one had forgotten. But a backup reads only through hosts that serve, and no tool
reads a replica.

**Fix** Not tried yet. Let such a region go on from its best log for the sole purpose of a backup, while it refuses clients and other regions. `tern lose` and
`tern restore` would then do the rest.

**Test** `./tern bugs S9`.
