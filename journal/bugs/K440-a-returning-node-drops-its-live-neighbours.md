# K440. A node that returns from isolation drops its live neighbours, and tentative updates are lost

**Showed** In [run 13](../../tests/promises/RESULTS.md#run-13-d9c84e94), `pauses` broke R5.d: 11 tentative updates were rejected as lost, though no node had died.
All were taken as the isolation of `oregon-3` ended, and ten were answered within 15 ms of each other. Each verdict was true.

**Cause** The log shows `oregon-3` becoming the coordinator as it came back. 99 ms later its first assignment dropped all four hosts of the two other nodes, which were serving. It had added them again within 0.4 s.
The rest is from reading: `TailFetches.start` asks only the hosts of the present assignment. So an update that one dropped node had accepted, and the other held, was asked of neither.
Why the new coordinator took them for dead so soon was not traced. The machine's load average was 95.

**Fix** None yet. A new coordinator could give each host a whole timeout before it drops it, and a successor could ask the hosts of the last assignment too.

**Test** None.
