# The transport

## The problem

At 8,000 calls a second on a node, the whole budget is about 60 µs of CPU a call. The question was how
much of that the network takes, and what decides it.

An echo of 208-byte messages between two transports on loopback, the sender ticking about every 150 µs.
The CPU is that of the echoing thread, kernel included. One 3 s run each on a shared 32-core virtual
machine (load average about 3), so read it as a ranking.

| messages/s | sender's linger | messages a write | CPU µs a message | round trip p50 / p99, µs |
| --- | --- | --- | --- | --- |
| 8,000 | 0 | 1.1 | 35.1 | 98 / 190 |
| 8,000 | 1 ms | 8.4 | 6.9 | 604 / 1,124 |
| 8,000 | 2 ms | 16.5 | 4.2 | 1,134 / 2,138 |
| 130,000 | 0 | 14.8, 13.9 (two runs) | 2.6, 3.1 | 105 / 203, 100 / 183 |
| 130,000 | 1 ms | 138 | 0.67 | 650 / 1,199 |
| 130,000 | 2 ms | 269 | 0.45 | 1,232 / 2,275 |

One wake-up, read and write costs about 38 µs, and each further message in it about 0.2 µs. So the design
counts wake-ups, and spends bytes and copies freely.

## What was chosen

- **A connection belongs to the loop that it talks to.** The handshake names an endpoint and the channel
  moves to that thread. The alternative, one connection for each pair of processes with I/O threads in
  between, has fewer sockets and fuller frames, but adds a wake-up on each side of every hop. It was not built.
- **One write for each peer in each turn.** Messages are encoded straight into a reused array and leave when
  the loop has run its reads, timers and tasks. Sending allocates nothing for a message. Receiving allocates
  one `Input`, because that class cannot be pointed at new bytes.
- **Linger is a pace, not a delay.** It is the least time between two rounds of writes, so a lone message
  leaves at once and needs no timer. The table is why clients under load should set it.
- **epoll, with NIO as the fallback.** Their CPU was alike (0.67 and 0.63 µs at 1 ms of linger, though NIO's
  coarser ticks made fuller batches). The difference is timers: one set for 200 µs fired after 304 µs with
  epoll and 1,135 µs with NIO (medians of 1,000), which matters beside a commit interval of 2 ms.
- **CRC32C on each frame**, because TCP's 16-bit checksum is too weak for bytes that end up on disk.

## Noticing a dead connection

After a partition of a minute, TCP may wait most of another before it tries again. The options, weighed and
not measured:

| option | why not |
| --- | --- |
| `TCP_USER_TIMEOUT` or keepalive | Sees only as far as the first proxy, which goes on acknowledging. |
| Pings both ways | Steady traffic on every idle connection, and a ping queues behind a large message. |
| Close after a second of silence | A long pause of the peer looks the same, and closing throws away its replies just when it is struggling. |

What is built: the accepting side sends an empty frame if it has received bytes and sent nothing for a
sweep (200 ms), so a connection with replies, or with no traffic, carries nothing extra. A dialler that has
heard nothing for a second after sending dials again *beside* the old connection, every 400 ms. The welcome
comes from the target loop's own thread, so a busy peer delays both alike. The first dial to get through
takes over if the old connection is still silent, and the old one is read for 2 s more and then reset.

Its limits: a dialler that only listens learns nothing until it next sends, and a cut in one direction goes
unnoticed for as long as bytes keep arriving in the other.

With five regions of three processes on the same busy machine (load average about 48), one region was cut off
for at least 8 s, three times. A call to another region was answered 0.60, 0.21 and 0.21 s after the command that
healed the links had returned.

## What failed

Netty 4.2.21's epoll channel cannot wait for room to write once its peer has half closed: `epoll_ctl` fails
with ENOENT. A test with pipelined 1 MiB HTTP responses found it. Tern's own connections never half close.
For HTTP that was [P-15](bugs/P-15-a-half-closed-client-loses-responses.md), and is mended.

## Not done

TLS, whose place is `Sockets.prepare`. Host names are resolved on the loop's thread. Queues are bounded for
each peer (32 MiB) and not in total.
