# O1. After a restore into a new cluster, the letters of a name that the backup lacked were dropped

**Showed** A player who was in no backup started afresh and gave 10 gifts. All were confirmed, and none arrived.

**Cause** Letters were numbered in their sender's own era, which for such a name was 0 again. A restored receiver took them for repeats.

**Fix** They are numbered in the cluster's latest era.

**Test** `SecondLifeTest.theLettersOfANameThatANewClustersBackupLacksGetTheirTurns` failed without the fix. Since [letters wait for a
backup](U7-letter-between-two-reads-of-a-backup.md) it no longer needs it, so `soDoThoseOfANameWhoseRegionHasNoBackup` shows it, and fails without it.

**Cost** After any restore, each letter's number takes about 7 bytes more.

**Attacked** By reading only. Nothing was found.

**Found by** The reviewers of `675720e5`.
