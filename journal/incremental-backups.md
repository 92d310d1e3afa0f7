# Incremental backups

## The problem

To put one player back to yesterday, yesterday must have been kept. Each backup was a whole copy, and nothing took or deleted them.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Read only what [the change feed](change-feed.md) lists | It would save time too. But it does not list outcomes, letters or pointers, and every type would pay for being followed. |
| A chain of increments | The least room. But no backup can be deleted by itself, and one lost folder spoils all later ones. |
| Link the files of shards that have not changed | With 1,024 shards, all have. |
| **Changed rows on a whole file, which is linked into each folder** | Each folder stays a backup by itself, so restores, `--verify` and copying did not change. |

An increment builds on the last whole file and not on the last increment, so it grows. A shard is written whole again once half of it differs, which also spreads those writes over many backups.

The cluster is still read whole. Letters waited for all that time, until a backup became [one cut](consistent-cut.md).
The seeds now take each backup as an increment on the one before, even across restores and clusters.
