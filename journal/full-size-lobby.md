# The lobby at full size

## The question

`lobby.toml` at 0.5 is bound by the one disk that five regions share on one machine, and scale 1 needs more than 32 cores.
With a disk for each node: are 750,000 updates a second answered and confirmed in time, and what does the drain after the partition wait for?

The smallest cluster that answers it has three servers and one generator in each of five sites.

## The first run

**The backlog never shrank, since the home's standby held everything up for 30 s, and ordering then only matched the arrivals.** It was of `178e68d5`, on 15 servers of 8 cores. The verdict was `UNSAFE`: 24 million tentative updates had no verdict when time was up.
Nothing was forked, lost or applied twice, and every actor was read back after the power cut. 89% of the lobby's updates succeeded, and 42% were on time. The control missed 90 of 130 windows.

| phase | ordered a second | limit | computing | sending | disk | stolen | idle | what they waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50 to 80 s, no fault | 750,000 | | 15% | 22% | 2% | 11% | 48% | Commits, which took 9 to 23 ms. Each copy's loop was 62 to 76% busy. |
| the 30 s after the heal | 160,000 to 230,000 | 1.65 million needed | 18% | 23% | 4% | 9% | 46% | Virginia's standby was catching up, and its gates dropped 10,000 messages a second. The shares are of 40 s. |
| the next 30 s | 690,000 to 880,000 | | | | | | | No core was saturated. |
| the stampede | 340,000 to 560,000 | | | | | | | |
| no load | 1.1 to 1.5 million | 3.2 million: the ordering thread alone | | | | | | |

A second cluster ran a shorter workload with probes, to tell four limits of ordering apart. Virginia's three machines each lost three cores to steal, and we cut the probes' lines short when we collected them, so it showed little.
