# Fair shares: limits that come before the work

## The problem

A node bounded what a client could hold, but not what it could make the node do. With no valid token, 200 pipelining
connections a node from one address left bystanders no answers, on nodes that were short of cores. A flood of `/readyz`
did as well, and one real player halved a node's service. [The user's page](../docs/security.md#limits-on-rates) has the
limits that now apply.

## The design

**Whoever can be named pays.** A limit by address alone would punish everyone behind a NAT, so an address pays only for what
no good token answers for. A request's token is looked up among those that the node has verified, which costs no signature.
If it is there, the subject pays. If not, the address does. A connection is charged to its address before its handshake, and given
back when it shows a good token. So a crowd of real players gets in as fast as its handshakes end, and a stranger does not.

**HTTP refuses, late.** To pause a connection for its last request's sake would make a proxy's next customer wait, and a prompt
429 invites the next request. So the refusal itself is held back, and the socket is not read meanwhile. A WebSocket or a Java
client belongs to one subject, so there the socket is simply paused.

**The tables cannot grow.** A cache of addresses can be flushed by a flood of them. `RateTable` is a fixed array in which each
name has two cells, chosen by a seeded hash.

**Nodes are never kept out.** Once a node has proved itself from an address, that address may connect to Tern's port at any
rate. Otherwise the dials that time out while a node is paused could use up the allowance of those that follow.

## Measurements

`node tests/flood/main.mjs` starts three secured nodes, confines them to two cores, and floods each from 200 connections, which
reconnect whenever they are closed. Bystanders make 50 calls a second for 15 s, from the flood's first moment. A call is on
time if it is confirmed within 500 ms. Each figure is one run, on a machine of 32 cores that other work kept at a load of 30 to
70, and that work could use the nodes' cores too.

| flood | no limits | first limits | shorter bursts | first defaults |
| --- | --- | --- | --- | --- |
| calls a second / burst | | 500 / 2,000 | 200 / 400 | 200 / 200 |
| strangers' requests | | 50 / 200 | 20 / 40 | 20 / 20 |
| connections | | 25 / 500 | 10 / 30 | 10 / 20 |
| forged tokens | 0.8% | 72.7% | 97.1% | 97.9% |
| `/readyz` | 1.5% | 78.3% | 98.9% | 99.7% |
| one player | 1.3% | 82.0% | 93.2% | 95.6% |
| no token | 4.5% | | | 99.1% |
| handshakes only | 96.4% | | | 100% |

With no flood, all calls were on time. With the first defaults, every late call was made in the flood's first two seconds. **So over
these 15 s, forged tokens and the player still miss the target of 99%**, although no call was late in the other 13 s.

Our wrong guess was that the rates would matter and the bursts would not. We first allowed 500 connections at once, for a NAT
whose players all reconnect, and generous bursts of calls. A barely warm node with less than a core needed seconds for that. Refunds
serve the NAT without a large burst.

### The first second

On three quiet virtual machines of 8 cores, one run each, the first defaults (593e5934) did worse than above. Every late call
came in the flood's first 0.4 to 3 s, or 7 s in the worst run. The first four floods got about 920, 4,700, 1,435 and 13,800 to
16,900 answers.

Three things were then cut:

- A connection ends at its eighth held refusal, and not its 64th. What it had sent beyond that is dropped unparsed.
- A subject's burst is 50 calls, and not 200. Its connections are given back at a quarter of the rate.
- An address's burst is 10 connections, and not 20.

The last two columns are from the busy machine again, at a load of 12 to 70, and each figure is one run.

| flood | quiet machines, before | busy machine, before | busy machine, after |
| --- | --- | --- | --- |
| no token | 97.7%, 96.7%, 94.7% | 100% | 100.0% |
| forged tokens | 96.9%, 97.2%, 92.0% | 96.4% | 100.0% |
| `/readyz` | 99.9%, 96.9%, 96.7% | 99.7% | 99.7% |
| one player | 91.1%, 88.5%, 68.7% | 98.4%, 84.5% | 98.8%, 100% |
| handshakes only | 100%, 99.9%, 99.7% | not run | 100% |

These runs differ among themselves by as much as the change gains, so the new code also ran on quiet virtual machines of 8 cores, once on each.
One player's flood stayed the worst, since his share of 200 calls a second on each node was twelve times the bystanders' whole load. The default is now 60.

| flood | `59c08414`, three machines | with 60 calls a second, four other machines |
| --- | --- | --- |
| no token | 100%, 100%, 99.9% | 98.1%, 99.9%, 100%, 98.1% |
| forged tokens | 99.2%, 97.9%, 98.0% | 88.4%, 96.0%, 92.1%, 91.1% |
| `/readyz` | 100%, 99.7%, 100% | 78.9%, 99.7%, 97.7%, 99.3% |
| one player | 90.7%, 90.9%, 89.7% | 98.4%, 98.1%, 97.3%, 88.7% |

**The target of 99% is missed.** Every late call was made in a flood's first 4 s, and none in the 11 s after, while three young nodes shared two cores.
The first three floods do not use the setting, so their two columns show how much the machines differ.

With only the first two cuts, the player gave 96.7%, no token 99.9% and forged tokens 97.5%. In the first second of that flood
with no token, the three nodes' threads used 562 ms for handshakes, 519 ms for the loops and 612 ms for the JIT compilers, of
the 2,000 ms that two cores have. In the next second the compilers used 1,187 ms. That led to the third cut, whose price is that
a crowd behind one NAT has half as many handshakes under way at once.

Handshakes run on two threads of their own, but in one queue, so a bystander's new connection waits behind the flood's.
Signatures are still checked on the loops. Neither was changed.

## What is left

- New connections from an abuser's own address compete with the abuser's, since nothing tells them apart before the handshake.
- Behind a listed proxy, strangers are limited only by connection.
- Limits are for each node, and many addresses or subjects add up.
- Bytes that make no request, such as an endless chunked body or TLS's own messages, are not charged.
- The cost to a good call was not measured. An open cluster pays a test for null. A secured one pays a second lookup of the token
  on HTTP, and for a player a hash of the subject and two compare-and-sets.
