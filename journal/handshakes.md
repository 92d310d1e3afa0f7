# Handshakes are admitted before they are paid for

Two storms fed themselves: [a dead gateway's players](bugs/X10401-a-dead-gateways-players-shut-the-region-out.md), and [clients that dial a restarted region](bugs/X10403-dials-keep-a-restarted-region-out-of-service.md).
In both, a node paid for TLS at once, and then kept the client waiting until he had given up. [The node's page](../runtime/server/README.md#handshakes) has the rules as they are now.

## Admission

| option | verdict |
| --- | --- |
| Pace the upgrade, after TLS, as before | Over 160,000 handshakes led to under 6,000 greetings. |
| 16 places on each loop between accept and greeting | A trial ended the storm. But sixteen silent clients hold all the places, and so do honest ones on slow links. It also sees only the gateway's loop. |
| Close what has waited 750 ms | The client comes back sooner than if it had waited, and a burst on a cold node is refused. |
| **Rounds that last as long as the slowest loop lags** | Chosen. There is no place to hold. `Loop.lagMicros` was no use, since it leaves out the loops' own work, so the lag is the length of their latest turns. |

A round is at most 250 ms, so a node that is always behind still lets some in. The newest goes first. In a queue that is longer than its clients' patience, the oldest first serves nobody.

A probe over TLS looks like any player, and a minute of failed probes has Kubernetes restart the node. So addresses that have probed before get two more turns a round.

## Nodes

A node's own dials had shared two threads with all who dialled it. Threads of their own are half of the cure, for the peer must also take them ahead of its clients, before it has seen a certificate.
An address does not tell, since clients may share a node's machine, and a restarted node knows none. So the dial says so by ALPN. A liar gains a place among the nodes' handshakes, at his address's rate, which is the place that everyone had before.

## Dials

Backing off every dial would slow the healing of a cut. A dial that reaches no machine costs the peer nothing, so only those that connect make the gap grow.
Starting no dial beside one that has connected was not chosen: a cut that begins just then would have to wait for its end.

**Cost** Behind a proxy that takes connections and drops their bytes, a cut heals in up to 3 s, where it took 0.4 s. A peer that refused after TLS is found up to 1.6 s after it is ready, where it was 0.3 s.
