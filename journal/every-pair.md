# Two faults at once: a run of every pair

This is the run behind [the manual's page](../docs/operating/nodes.md#two-faults-at-once).

## Every pair

`./tern promises pairs` tries every pair of seven faults on three regions of three nodes, with no operator, and [checks every answer](../tests/promises/check/README.md).
In the run below no promise was broken in 108,155 answers. After each pair virginia confirmed within 5 s, while the region, link or zone was still away.

| fault | what is done |
| --- | --- |
| region | Oregon loses its power. A second region is frankfurt. |
| link | Virginia is cut from frankfurt. A second link is that to oregon. |
| zone | A node of virginia loses its power. A second zone is in frankfurt. |
| rolling | Virginia's other nodes are stopped and started in turn, with no rest between. A second rolling restart is in frankfurt, at the same time. |
| backup | `tern backup` |
| pause, kill | A node of virginia is frozen for 5 s, or killed and started at once. |

Virginia's running nodes get six updates a second of each kind, with no retry. The four middle columns count **the seconds in which at least one was refused or in doubt**,
up to the return of every node. "Lasted" is the seconds until the region, link or zone began to come back.

| faults | lasted | its own actors | tentative updates | frankfurt's actors | new names | backup | cores saturated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| region + region | 14 | 0 | 0 | 36 | 36 |  | 30 |
| region + link | 12 | 0 | 0 | 7 | 11 |  | 20 |
| region + zone | 13 | 0 | 0 | 0 | 24 |  | 17 |
| region + rolling | 38 | 0 | 0 | 0 | 6 |  | 29 |
| region + backup | 24 | 0 | 0 | 0 | 0 | lacks oregon | 9 |
| region + pause | 17 | 0 | 0 | 0 | 10 |  | 19 |
| region + kill | 16 | 0 | 0 | 0 | 4 |  | 17 |
| link + link | 14 | 0 | 0 | 12 | 12 |  | 6 |
| link + zone | 14 | 0 | 0 | 3 | 2 |  | 19 |
| link + rolling | 46 | 0 | 1 | 5 | 4 |  | 38 |
| link + backup | 31 | 0 | 0 | 2 | 4 | whole | 1 |
| link + pause | 16 | 0 | 0 | 2 | 2 |  | 0 |
| link + kill | 18 | 0 | 1 | 2 | 3 |  | 4 |
| zone + zone | 14 | 0 | 0 | 0 | 2 |  | 14 |
| zone + rolling | 68 | 11 | 8 | 0 | 12 |  | 16 |
| zone + backup | 25 | 0 | 0 | 0 | 0 | whole | 5 |
| zone + pause | 18 | 6 | 5 | 5 | 6 |  | 6 |
| zone + kill | 17 | 6 | 7 | 4 | 6 |  | 10 |
| rolling + rolling | 72 | 9 | 14 | 19 | 27 |  | 75 |
| rolling + backup | 43 | 0 | 2 | 0 | 3 | whole | 36 |
| rolling + pause | 24 | 5 | 4 | 5 | 4 |  | 16 |
| rolling + kill | 33 | 0 | 0 | 0 | 1 |  | 20 |
| backup + backup | 19 | 0 | 0 | 0 | 0 | whole, whole | 4 |
| backup + pause | 27 | 0 | 0 | 0 | 0 | whole | 4 |
| backup + kill | 18 | 0 | 0 | 0 | 0 | whole | 13 |
| pause + pause | 12 | 5 | 4 | 5 | 5 |  | 0 |
| pause + kill | 15 | 7 | 7 | 7 | 7 |  | 2 |
| kill + kill | 15 | 6 | 4 | 6 | 7 |  | 8 |

- A region's own actors are refused while two of its three nodes are down or frozen, and new names while most of the directory's members are. In this run it had three.
- This is one run, at about 100 answers a second. All nine nodes shared three cores of a busy 32-core machine, with `-XX:TieredStopAtLevel=1`, so a node took 4 to 20 s to start. The last column is the seconds for which those cores were over 90% busy.
- Other tests used the same cores during `rolling + rolling`, so that row shows starved nodes.
- With a zone down, a node that gets SIGTERM serves on for 20 s before it stops.
