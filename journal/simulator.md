# The simulator

All timings are from a 32-core machine that was busy with other work (load 30 to 120).

## Every answer shows the whole log

A search for a linearization is exponential, and says little when it fails. The probes instead return
their whole log with each answer, and the run ends by reading the final order back. Every invariant is then
a comparison with that order, and a failure names the one call that is out of place. The cost is quadratic
in an actor's updates, which is why an actor gets hundreds and not millions.

## A planted bug showed a blind spot

Three planted bugs were caught within 9 seeds. The fourth, a read with no fence check, survived 1,000.
The guess had been that pausing or isolating a node was enough. But clients hear of a new owner from the
other nodes within milliseconds, so nobody was left to ask the deposed one.

| change | first seed to catch it |
| --- | --- |
| none | not in 1,000 |
| a fault that strands a client together with a node | 232 |
| and clients that only read, and strandings that also lose the store | 87 |

These are single samples. The other three are now first caught by seeds 1, 3 and 92.

## The checker's own mistakes

Of the first 100 seeds, 12 failed, all through the checker. It held a repeated named call to show updates
made since the first call, although a repeat is meant to get the first answer. And it took a task's answer
for that of the multi-instance update inside it, and so demanded that a task succeed in a cut-off region.

## Cost

A seed averages 23 virtual seconds and 59,000 turns. Ten threads ran 27 to 50 seeds a second, depending on
the load. The profile is flat: the top method has 8%, and much of the rest is the real work of fencing and
opening 1,024 shards in each region twice. Fewer shards would be cheaper, but would not be the code that ships.

## Idle traffic

Five regions of one-loop nodes, over ten idle seconds. Store requests are not counted.

| nodes | messages/s a node, mean (most) | bytes/s, mean (most) | peers, mean (most) |
| --- | --- | --- | --- |
| 100 | 30 (115) | 1,660 (6,060) | 6 (23) |
| 1,000 | 30 (1,015) | 1,542 (54,660) | 6 (203) |

The mean is flat. The most is a region's coordinator, which answers every heartbeat and so grows with its region.

## The hunt

The first 1,500 seeds found one bug ([bugs.md](bugs.md)). After its fix, three runs of 3,000, 9,000 and
14,000 seeds, with the faults made harsher in between, found none. In the last, 4,288 seeds deleted a region
that had left, 3,702 lost a tentative update in a crash, and the rarest branch counted (a pointer bequeathed
to an heir) was reached by 1,213. A later run of 100,000 found none either ([scale.md](scale.md#the-simulator)).
