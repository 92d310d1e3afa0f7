# KN39. `tern up --postgres` is sometimes not ready on a busy machine

**Partly fixed:** for the one cause that could be found. The options of the starts that first showed it were not recorded, so it is not certain that this was theirs.

**Found by** A reading of the project's own records.

**Showed** `tern up --postgres` was not ready in 3 of 10 starts on a busy machine. On three cores, with PostgreSQL's default of 100 connections, it now gave this.

| regions, nodes and loops | connections | outcome |
| --- | --- | --- |
| 1, 3, 1 | 11 | Ready in 13 starts of 13, eight of them beside a simulation that used every core |
| 5, 3, 1 | 75 | Ready after 180 s |
| 3, 3, 3 | all | Ready after 56 s, with some loops that could not commit |
| 3, 3, 4 | all | Not ready after 180 s: "sorry, too many clients already" |

**Cause** A loop opens each of its five connections when it first needs it. A small cluster opened under four a loop, and one that was short of CPU all five.
`tern up` chose the loops by the cores alone, so on a large machine it made clusters that fitted the server only sometimes, or never.

**Fix** For a new cluster, `tern up` asks the server how many connections are free, and chooses no more loops than fit. If one a node, or those of `--loops`, would not fit, it says so at once and starts nothing.

**Cost** A cluster that might have got by with fewer than five a loop is refused. Nodes that are added later are not counted.

**Test** `PostgresOpenConnectionsIT#aClusterThatNeedsMoreConnectionsThanAreFreeIsNotStarted` gives the command of the last row.
