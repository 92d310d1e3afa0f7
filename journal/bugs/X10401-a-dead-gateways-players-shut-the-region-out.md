# X10401. A dead gateway's players shut the region out

**Fixed.** It repeats the storm of [C9401](C9401-players-left-late-among-half-a-million.md) on one machine.

**Found by** A test of the system's limits from outside.

**Showed** Four nodes of one core held 42,000 players over TLS, and one was killed. After 70 s only half were connected, and `left` had run for thousands who had kept their sockets.

**Cause** TLS was admitted at once, and the upgrade after it at two a turn, oldest first. So handshakes were paid for, and their clients gave up before the upgrade and dialled again.
The busy loops also [fell ever further behind with their heartbeats](../listening.md#the-trace), so the players who had stayed gave up their sockets too. Those were closed four a turn, and meanwhile took the room of the living.

**Fix** [A handshake waits before TLS](../handshakes.md), for rounds that follow the loops' lag, and nothing of it waits afterwards (`HandshakePacer`). A loop writes all its overdue heartbeats in one turn, and closes more sockets after a long one.

| run, on a busy machine | all 42,000 served again | handshakes for each greeting | wrong `left` |
| --- | --- | --- | --- |
| `73e3d2378`, with 32,000 players | never: 5,305 were connected after 40 s | 310 | 8,003 |
| admission, and overdue heartbeats | 41,999 after 70 s | 1.1 | 550 |
| and silence only while Tern listens | after 65 s | 1.6 | 0 |
| and dead sockets closed by the clock | 41,983 after 70 s | 1.5 | 0 |
| and early heartbeats | after 60 s | 1.6 | 0 |
| and the retry budget for calls | after 55 s | 1.5 | 0 |

Each is one run. Three nodes cannot hold that crowd, so the time includes the fourth one's restart and its cold handshakes. Most of the spare handshakes are at full nodes, which cannot tell a socket from a call before TLS.

**Cost** A node that is behind opens as few as 64 connections a second on each loop. A call on a new TLS connection waits among the crowd, and so does a probe that comes from the crowd's address.

**Test** `HandshakePacerTest`, `TlsGateTest`, `PacedQueueTest` and `SocketPulseTest#aLoopWithLongTurnsStillKeepsUpWithThem`.
