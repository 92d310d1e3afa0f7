# K440. A node that returns from isolation drops its live neighbours, and tentative updates are lost

**Showed** In [run 13](../promise-runs.md#run-13-d9c84e94), `pauses` broke R5.d: 11 tentative updates were rejected as lost, though no node had died.
All were taken as the isolation of `oregon-3` ended, and ten were answered within 15 ms of each other. Each verdict was true.
The log shows `oregon-3` becoming the coordinator as it came back. 99 ms later its first assignment dropped all four hosts of the two other nodes, which were serving.

**Cause** The reign was not 99 ms old, as the log suggested, but about 4 s: a coordinator logs only once its fence lands.
A host that is cut off stands after 4 s, and strikes off all others 3.5 s later. Its fence is retried all the while, and lands with the first link that returns.
So any isolation of over 7.5 s could end this way. From 4.5 s on, the first neighbour that was heard ended the minority's wait, and the second was struck off at once.
The machine's load had no part in it.

`TailFetches` asked only the hosts of the present assignment. So an update that one dropped node had accepted, and the other held, was asked of neither.

**Fix** Two, of which either would have kept these updates.

- A coordinator counts nobody's silence while it is isolated, which is 1.5 s without its peers or its store. Each host has a whole timeout from when that ends.
  A failover after the loss of a minority is no longer, since its coordinator hears the rest.
- A successor also asks the neighbours of each host that was dropped in the last 10 s (`TailHolders`).
  Asking every host of the last assignment would have added 0.3 s to each failover, for the dead node's silence. Now that is paid only if a host and its neighbour are both gone.

The late fence still deposes the serving coordinator. That costs an election, and moves no shard.

**Test** `ReturnFromIsolationTest`, whose six cases all failed before, and `JournalMirrorTest.theyOutliveAHostThatIsDroppedAlongWithItsLiveNeighbour`.
