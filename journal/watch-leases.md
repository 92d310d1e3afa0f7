# Idle players: leases for watches and presence

This follows [Watching](watching.md) and [Real players in the bench](real-players.md).

## The problem

Every watch was asked for again each 5 s, and evaluated as often. Each pong of a present player became a call and a durable write of his lease, which outdated every watch of his room.
So an idle player in a room of 50 cost 69 to 86 µs of CPU a second: 620 to 770 cores for nine million, whose calls take 51. And one request earned one value, so a watcher in another region got 4 to 8 of a match's 20 frames a second.

## What was weighed

| between a caller and a host | |
| --- | --- |
| Renew every 30 s | Measured before: 14 µs a second. But `left` then takes as long, and so does a lost change. |
| Name every watch in each renewal | No state to get wrong, and about 0.1 µs a second by our estimate. But a lost change needs a second mechanism. |
| Compare a digest of the watches | A busy host always has a change under way, so the digests would seldom agree. |
| **One lease, whose messages are numbered** | A gap in either direction, or a renewal with no answer, ends it, and every watch is asked for under a new one. So under steady loss it decays to the old protocol. |

A player's Java client is simply never answered, so it starts a new lease every 5 s. That keeps its rules, token and allowance judged as before, with no second mode.

| between a room's watchers and its actor | |
| --- | --- |
| Renew all of a room's leases in one write | A write for each room every few seconds: over the goal for rooms of one or two. |
| Store the gateway's lease in the actor, and tell its actors when it dies | A durable index for each gateway, and a write to every room when a host fails over. |
| Leave the lease's alarm overdue, and skip it while it is held | An actor has one alarm for all its reminders, and an overdue one holds calls up. |
| **A held lease has no time, and its holders are only in memory** | The mark by which a shard's next owner wakes an actor that ticks also wakes one that has held leases. It gives them 7.5 s, and their holders report again. |

Between regions the holds and relays **are** all named in each round, at 8 or 16 bytes each. A report is a call, which may be late or repeated, so there is no order to number.

A quiet query was once evaluated rarely unless it called `Context.now()`, and [that was a bug](bugs/C4001-a-watch-that-read-the-clock-was-minutes-old.md). Now the compiler must prove the opposite: that all the code which a query can reach reads only the state.
It already read that code, to prove that a query changes nothing. Any other query is evaluated every 5 s, as before.

## Measurements

Three nodes of one loop held 15,000 sockets with TLS and tokens, and shared four cores with the generator. The floor is three bare Netty servers under the same generator. CPU is the servers', without the compiler's, and less that of the same nodes before anyone watched.
**The machine was overloaded two to four times over,** and a plain call cost 122 to 250 µs where a quiet machine had given 85. Each figure is one window of 8 to 40 s. Trust the counts, and the large ratios.

| server CPU | before | after | floor | goal |
| --- | --- | --- | --- | --- |
| an idle player who is present, 50 to a room, µs a second | 81 | 9.1; 7.5 and 10.0 in another run | 8.3, and 5.6 on the quiet machine | 8 |
| an idle player with a watch, µs a second | 6.6 | 0.3; and -0.4 in another run, so under the noise of about 0.5 | not run | 0.7 |
| a call at 2,700 a second on a node, µs | not run at that rate | 236, 249 | 42 | 2.3 times the floor |
| the same at 4,000 | 122 | 138 to 151, at other times | not run | |
| pushing a player's own watch, µs | 49 | 26 to 57 as a difference of windows, and once below 0; 14 in a profile's frames of watches | not run | 20 |

**The goal for a call is missed,** and nothing here was aimed at it. The difference for a push is within the noise, so that goal is not shown to be met.

| change, by itself | gain |
| --- | --- |
| leases and holds | Presence fell from 81 to 12.9 µs a second, and to 11.5 in rooms of two. The hosts and the store were then as idle as with no player. All the rest was the gateways' pings. |
| pings fall on a grid of 125 ms | 12.9 to between 7.5 and 10. Each had woken its loop. |
| a client that sends messages is not pinged | Where each socket sent 0.4 messages a second, at random, pings fell from 3,800 to 1,900 a second. |
| a socket's answer takes its waiting values along | 71 to 79% of a player's own values came in the same read as his answer. |
| a cheap query joins the commit of the change | 66 to 94% |
| its value is published in the turn of that commit | 81 to 99% |
| 16 values in flight | In the simulator a watcher abroad gets 200 of 200 frames, at 20 a second. |
| a rate | 15,000 watchers of a lobby who asked for one value a second got that, for 0.52 cores of gateways. With no rate those were at their limit, 1.03 cores, and gave each 1.7. |

## The shipped clients cost more

The generator, as a bare client may, relies on the node's heartbeat. The TypeScript and C# clients ping after 2.5 s of silence while they watch, [so as to leave a frozen node in 5 s](bugs/WP8-a-watcher-notices-a-dead-node-late.md).
Such pings cost the gateways 28 µs a second for each present player, and the floor's servers 17. **So with their defaults an idle watcher costs about 25 µs a second, and not 0.7.**
No node can be seen alive every 2.5 s for less than a write. A game that can wait longer sets `silenceMs`. [A heartbeat has since replaced them](full-gateways.md).

## Few, full gateways

A socket with one watch took about 10 kB of live heap, and a present player 1 kB more. The default had set 128 KiB of heap aside for each with TLS, since a socket could hold 32 KiB uncounted, and that was to fit a quarter of the heap.
The rest of a read is now counted, which leaves one TLS record. The default is a socket for each 36 KiB, so the 4 GiB that a machine of 8 gives its heap hold 116,000. A host's budget for watches, and a caller's limit on them, were doubled to match.

**That size was not run.** A process here may open 20,000 files, and we ran 5,000 sockets a node. Nor was the death of a full node.
A node of four cores begins at most a thousand handshakes a second, so 100,000 players are back in 30 s only if four nodes or more are left.

## Wrong guesses

- That a rest could be counted from the start of an evaluation, less some slack. A watch then began with a burst, and had 22 values in its first second. Only a topic that is on its pace keeps the slack.
- That a hold could replace a lease's time. A seed had a second device take the hold and then be found silent, so `left` came 4 s after the first was closed. A hold now keeps what was owed.
- That a lease's time is never far off. In a seed of recovery a clock was half an hour ahead, the room moved, and a guest stayed for that long. Earlier releases dated leases in the same way. Such a lease is now pulled back, as a repeating reminder is.
- That a move could be treated as a failover. A player who was silent then left up to 4 s late, and the audit was at first widened to suit. Holds now move with their actor, and the audit is as it was.

## What is left

- A watch of a named actor that does not exist yet asks the directory twice a second, as before. In a run where about one player in a hundred had no actor, quiet watches cost 4 µs a second on average.
- A room that ticks still evaluates each player's query of presence at each tick.

The last code passed 2,900 fresh seeds of rooms, 60 of standbys and 60 of calls. Of 100 seeds of recovery one failed, which had no guests, on a backup that a restore refused.

The disks of a killed `c06151e8` on which two players were present were opened by hand. The one who came back stayed, with no second `joined`, and the other left once. A lease that has a time is stored as it was.
