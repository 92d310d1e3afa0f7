# Where the time goes at full size

## The question

The whole peak needs more than 32 cores and 46 million stored actors, so one machine cannot run it. It has never run with standbys.
At scale 1, on separate machines: which step of an update takes its 20 ms, are the machines then busy or waiting, and what does a failover wait for?
