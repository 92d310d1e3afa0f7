# U2. A restore from a backup that lacked the lost region gave all its actors up

**Showed** The nightly backup ran between `tern lose` and `tern restore`, and was called whole. The restore from it brought back 0 actors,
succeeded, and could not be repeated with the right one.

**Cause** A restore never asked which regions its backups held, and a backup left a lost region out without a word.

**Fix** A restore refuses, before it changes anything, unless each lost region is in some backup or is named by `--without-backup REGION`
(`RestoreCoverage`). So it is for the regions of a former cluster, and for those that had handed their actors to a lost one. A backup that missed a moving
actor vouches for no region. `tern backup` says "whole" only of one that omits no region, and a backup of all exits with 1 while a loss is open.

A sibling: a backup during which a restore ended looked whole, and lacked the actors restored into shards that it had read. It now begins again.

**Test** `RestoreCoverageTest`, whose cases fail without the check that each is about. The script now gives Ana her 1,000 gold.

**Cost** `--without-backup` needs a region's name. A new cluster whose `former_regions` is higher than any backup knows must give up `former-N` by that name.

**Attacked** By reading: the refusal comes before anything is proposed, and chains of leaves and losses, former clusters and repeated restores can each still finish.
The older tests that now give regions up assert what they did before.

**Found by** The reviewers of `675720e5`.
