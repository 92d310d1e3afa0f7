# G161. A deposed leader's claims outlived a cold start, and a name got two owners

**Fixed.**

**Showed** In directory seed 693 the leader was cut off, and logged claims that it never committed. Its successor granted a name. Every disk that held that grant was then lost,
and the directory went on from the deposed leader's log. Another region was granted the same name. In `c06151e8` it takes an empty disk and an old one.

**Found by** The first 3,000 seeds of `--kind directory`, in one.

**Cause** [The check](../directory-check.md) assumed that no two histories share a position. But a round outlasts a leader, and both had counted their claims from the same number.
So the owner's shard was told that the log held its claim, and gave no names. By reading there was a second way: the deposed leader had logged another region's claim of that very name, and a name that is given back won only over nothing.

**Fix** A position leaps with each term, so one of a deposed leader precedes all of its successor's. A name that is given back replaces a rival claim.
Our first try also leapt at the cold start's own entry. The round that it ended then seemed to hold everything, and 56 of 5,000 seeds failed.

**Test** `DirectoryRulesTest#theClaimsThatADeposedLeaderNeverCommittedDoNotPassForThoseOfTheNext`, and the case after it.

**Cost** About four more bytes in each batch that creates an actor, and one more read for each entry of the directory.

**A second fix** A region that had run [a second directory](G110-names-of-a-second-directory-were-granted-again.md) could so replace a true claim, if it answered a check before it stopped. A host now asks its node's store before each answer.
`OldDirectoryTest#itStandsThroughAColdStartToo` fails without that, and `DirectoryCheckClient` again gives every name.

**Limits** A host on another node of that region, or one that answers before any replica has noticed, cannot know. That takes a configuration that went back too, and the actor lives twice already.
Positions that were stored under disk format 7 or less have no term. The cold start of the upgrade itself trusts them as before.
