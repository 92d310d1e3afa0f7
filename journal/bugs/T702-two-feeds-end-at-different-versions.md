# T702. In some standby seeds, two change feeds end at different versions

**Fixed.**

**Showed** Nine of the 8,000 seeds from 88000000 failed `ChangeFeed`, and nothing else: 88000651, 88002741, 88002811, 88003851, 88005226, 88007311, 88007401, 88007581 and 88007941.

**Cause** The check. It ends the new consumer first, and took the economy to be still once its books balanced. But they also balance before a paused task has paid.
In all nine, each purse that differed was one version ahead in the old consumer, and clients' reads showed that it had gained a tag after the audit. Each such tag was of a task whose caller had been left in doubt.

**Fix** The check waits until no store has the mark of a task, audits the books again, and only then compares the consumers. It now compares their states too. An earlier attempt let clients read again and the old consumer go on; a later write could have hidden a missed one there, so it was dropped.

**Test** The standby seeds that leave 1 when divided by 5.
