# The region's clock

## The problem

Reminders and `context.now()` went by one machine's wall clock. A host believed a step once it had lasted 70 s ([E25](bugs/E25-a-fast-clock-fires-reminders.md)).
A clock that was wrong for longer, from its node's start, or at a copy, moved reminders by its whole error ([E60](bugs/E60-a-clock-that-stays-wrong.md)).

## Options

| option | result |
| --- | --- |
| Believe a step after ten minutes | Tried earlier, and undone. For one host, a wrong clock and a suspend are the same. |
| Go by the coordinator's clock | Not built. It is one clock too. |
| Every host asks every other | Not built. An idle host among a thousand may talk to fewer than 45. |
| **The median of the clocks in messages that flow anyway** | Chosen. |

A host takes the median of its own clock and up to eight that it hears in heartbeats, reports and pings. A follower hears only its coordinator, so a report also tells the median and its age.
The median is kept for ten minutes, so that one node may be down while another goes wrong. A clock that it has outvoted stays so until it is set ([K221](bugs/K221-an-outvoted-clock-came-back.md)).

- A host keeps its own clock while that is within 2 s of the median. The median itself is late by the network's delay, and would jitter.
- A message that was held up tells too early a time. So a much earlier time counts only if it is told for 1.5 s. Otherwise each pause would set the clock back.
- A link can be late for longer than that, so a ping votes only if its echo shows a round trip of under 2 s ([K220](bugs/K220-slow-links-set-the-clock-back.md)).
- A step of the median is believed after 70 s, as before, since one bad time server steps all the clocks. The first median is believed at once.

## What went wrong

- **A reading in every message was too large.** It is 15 to 35 bytes, and a ping about 50. `GrowthTest` bounds an idle host at 12,000 bytes a second. With a reading only every 900 ms a deputy still sent 12,423.
  It passes since relayed heartbeats carry none.
- The first version read both clocks for each update at a copy, which had read one. Now the monotonic clock is read only if the wall clock has moved by 2 s since the last look.
- The membership tests' loop threw if its wall clock was read. It now gives a random time at each reading, which shows as well that membership does not rest on it.

## What is left

With fewer than three nodes in touch there is no median. So it is, too, when a cluster of three starts with one node missing and another's clock wrong.
