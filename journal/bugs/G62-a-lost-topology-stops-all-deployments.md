# G62. After an accepted loss that took a topology, no new build could ever start

Partly fixed. A region that joins just then is not provided for. No test shows that.

**Showed** In the simulator, the directory of a cluster of one region lost its last two topologies, as `tern accept-loss` allows. A node on a new build then waited for good. Nor could seeds have been renewed.

**Cause** The region's store still had the later topology, so each proposal was too far ahead for the directory to install.

**Fix** The coordinator of the only region proposes what it knows under each missing version. A directory that merely answered late has that version already, and ignores it.

**Test** `LostTopologyTest` failed before.

**Cost** None. A region that joins in the seconds before the directory has caught up is not provided for.

**Attacked** By reading the change only. Nothing was found.
