# M580. Heartbeats queued behind a message for each shard that opened

Found by a seed of calls: a node was still not ready a minute after the last fault.

Each shard that opens asks the other hosts for the tentative updates that they hold, and asks twice more if they are silent. Each question was a message of its own.
The seed stalled about one message in sixty, with all behind it. So 7,000 questions on one connection added up to over a minute, and the node's heartbeats to its coordinator lay behind them.

The questions of a millisecond now share one message, and so do the answers that bring nothing. `FailoverTrafficTest` counts them.
