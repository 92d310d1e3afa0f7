# C11101. After a second restore, open watches and followers stayed silent

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** A backup was restored into a new cluster, and then an earlier one into another, at the same addresses. The clients reconnected by themselves.
Five confirmed updates later, 12 of 12 watches and followers still showed the old value, and none had ended.

**Cause** A new cluster keeps the regions' ids, and skips a fixed number of epochs from its backup's. So the second had lower epochs than the first, and a resumed mark made every new value look old.

**Fix** A mark names its cluster, and epochs are compared only within one. Across clusters the version alone orders values, as it does across regions.
A token of an earlier release names none, so it resumes as one from another cluster.

To take epochs from the clock was rejected. They have 27 bits, and also count accepted losses.

**Elsewhere** By reading, nothing else that a client holds compares epochs. A receipt has none, and the cursors of scans and of the change feed name their cluster already.

**Cost** Four bytes in each mark.

**Test** `WatchAcrossClustersTest`, with both kinds of actor and with an old token.
