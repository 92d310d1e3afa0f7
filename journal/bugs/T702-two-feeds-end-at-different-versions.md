# T702. In some standby seeds, two change feeds end at different versions

**Open.**

**Showed** Nine of the 8,000 seeds from 88000000 failed `ChangeFeed`, and nothing else: 88000651, 88002741, 88002811, 88003851, 88005226, 88007311, 88007401, 88007581 and 88007941.

**Cause** The check. It ends the new consumer first, and took the economy to be still once its books balanced. But they also balance before a paused task has paid.
In all nine, each purse that differed was one version ahead in the old consumer, and clients' reads showed that it had gained a tag after the audit. Each such tag was of a task whose caller had been left in doubt.

**Fix** None yet. One was tried: if the two differ, clients read every purse again, and the old consumer goes on and must equal another new one. All nine then pass.
But a later write to a purse would hide that the old consumer had missed an earlier one, so that check is weaker, and is kept only in [a diff](../unlanded-features.diff). The check should wait until no task is unfinished.

**Test** `./tern sim --kind standbys --seed 88000651`, which failed on `e819f399`.
