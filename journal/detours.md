# Going round a cut link

## The problem

With virginia cut from frankfurt, and oregon reaching both, virginia's calls of frankfurt's actors were refused, its shared updates stayed tentative, and it claimed no name while frankfurt led the directory.

## The options

| option | why, or why not |
| --- | --- |
| Each protocol forwards through a third region | Calls, pushes, marks, heartbeats, Raft and backups would each need it, and each would need its safety argument again. Not built. |
| A tunnel with TLS from end to end | The relay must know who calls before it dials, so that takes TLS inside TLS. Nodes are trusted anyway. Not built. |
| **A relay that passes on the hello, and then copies bytes** | Chosen. No protocol changes: to them a detour is a reconnect, across which messages could always be lost or overtaken. |

## How a way is chosen

`RemotePeer` already raced new dials against a connection that had been silent for a second. It now adds one through a relay. The relays are nodes that this process has dialled before, so the transport needs no topology.

- **A region that is down must stay cheap.** A node has hundreds of peers there. If each tried every relay at each redial, the third regions would do thousands of TLS handshakes a second. So each peer tries the nearest relay once, and after that they share one dial every 300 ms. A relay that works is used by all.
- **A relay's failure is not the target's.** A declined dial tells the protocols that a process has died, which starts elections. Only the target's own answer, passed on, counts as that.
- **Going back** takes 10 s of direct dials, two a second for each process, with no gap over 1.2 s. So a link that flaps is left alone. The relayed connection is still read for 20 s, and no answer is lost.

## Measured

Three regions of one node, with twelve callers in virginia of frankfurt's actors and of new names, on four cores of a busy machine. One run; the seconds are from the cut to the first confirmed call that began after it.

| the link is | calls | shared updates | new names |
| --- | --- | --- | --- |
| cut | 1.7 | 1.7 | 1.9 |
| cut one way | 2.4 | 2.5 | 1.9 |
| flapping every 2 s | 1.7 | 1.7 | 1.7 |

A call took 233 ms by the detour and 104 ms directly. No call failed on the way back, of about 550 after each healing.

## A link that refuses

A refused dial is also how a node learns that a process has died, and elections and failovers start from that.

| option | why, or why not |
| --- | --- |
| Ask a relay before reporting the refusal | Every death in another region would be noticed a detour's dial later. Not built. |
| Report it, and race a relayed dial against the next direct ones | A node that restarts would often welcome the relay first, and be reached the long way for 10 s, with a warning. Not built. |
| **Report it, ask a relay, and then dial directly once more** | Chosen (`RefusalCheck`). A node that was up before a dial began cannot be why that dial was refused. |

Once one peer has found this out, the others of its process dial through that relay at once. The checks share the budget of one dial every 300 ms for each region.
`RefusingLinkTest` has it on real sockets. The link emulator cannot refuse, so it was not timed on a cluster.

## The tests that cut one link

Eight cuts in tests relied on one link to keep two regions apart. Cutting all of a region's links would have changed some: in one, a region leaves to its heir while its letters cannot reach a third.
So the link emulator has `--no-detour`, which also holds back a relay's dials between the two, and those tests have the fault that they had.

## Not done

- The simulator does not run `transport`, so its seeds still have cuts that nothing goes round. That is the harder case for the protocols.
- A link that is merely slow or lossy is not gone round.
- The nearest relay need not give the shortest detour.
