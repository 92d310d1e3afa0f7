# The lobby at full size

## The question

`lobby.toml` at 0.5 is bound by the one disk that five regions share on one machine, and scale 1 needs more than 32 cores.
With a disk for each node: are 750,000 updates a second answered and confirmed in time, and what does the drain after the partition wait for?

The smallest cluster that answers it has three servers and one generator in each of five sites.
