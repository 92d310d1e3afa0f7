# O10204. One node's copy passed for the whole standby

**Showed** A standby of two groups was spread over six nodes. The manual said to copy it from one. That exited with 0, the restore took it, and 47 of 100 actors went back to the last backup.

**Cause** The manifest did not record missing shards, and any copy satisfied the restore, even one of an earlier term or holder. `tern up --restore` gave up a stopped region's missing shards in the same way. A later group that was half filled was skipped unnamed, and without `shards-0` no other group could be saved.

**Fix** The manifest has `DiskContents`: the shards that are missing or cut short, and which standby it is. The command exits with 3 if there are any. `RestoreAccount` refuses until the copies that are used have every shard, or `--without-standby` or `--without-missing-shards` gives the rest up.
Disks without `shards-0` take their region from the backup of `--since`. See [the last copies](../last-copies.md).

**Cost** Backup format 8. More refusals in an emergency. An older backup of stopped disks counts each shard without a row as missing.

**Test** `RestoreAccountTest`, and the seeds of `--kind copies`.

**Found by** A test of the operator's tools from outside, on real processes.
