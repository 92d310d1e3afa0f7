# O910. After `restore-actor`, a player who had gone stayed present, and one who watched was absent

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Ana watched when the backup was made, and only Bo when the actor was put back. After 40 s the tavern still had Ana alone.

**Cause** Half of presence is in the state, and half in the header's leases. Only the state went back.

**Fix** An `ActorRow` has the leases that went with its state, whether it comes from a backup, a scan or a read. After the restore, `joined` runs for those who are present only now, and `left` for those who were only then. In the other order a match would end for being empty; so a join that is rejected is tried again after each leave. Both have run before, so their letters become dead letters, as after the restore of a region.
To drop the leases and let watchers join again would leave Ana there, and count twice whoever never left.

**Cost** Rows and the restore's arguments carry leases, in wire format 7. Old backups have them already. Bytes that an earlier release gave for `state=stored` do not, and count as a state in which nobody is present.

**Test** `RestoredPresenceTest`.
