# A lobby keeps nothing for each player

## The problem

A lobby must take 150,000 updates a second from 3 million players in one region. With [numbered keys](numbered-keys.md) its copy kept an account for each, of about 200 bytes, on its one loop.
With real sockets at `c06151e8`, an update took 11.5 µs of that loop, and every newcomer was refused after about 2 million. Each player's verdict was also a run of its own, from the sequencer to the gateway.

A Java client costs a third of that, since its updates are numbered in one sequence. A gateway could number in the same way, but it can die, and its player must then be able to ask by his own key.

## Options

Only the last was built. The others' figures are by arithmetic.

| option | against it |
| --- | --- |
| Pack the accounts into one flat table | Still 150 MB on one loop, and all of it to be read at a failover. Verdicts stay single. |
| Spread the accounts over the region's loops | A second commit before each tentative answer, and "applied once" across two shards. |
| List every key in pages by its hash | It would serve the released clients. But a key with no date could be in any page of 20 minutes: 500 kB to read with 4,096 buckets, and 25 GB when a gateway's players come back. |
| The same, and drop what a player has acknowledged | A quiet player acknowledges nothing, so each socket that breaks would need an account. |
| **The gateway numbers, and the key names the page that lists it** | New clients only. The store holds 20 minutes of keys and results, where it held one result a player. |

## The design

A first attempt needs no lookup, and the client already says which attempts are first (`fresh`). So the list of keys is written always and read seldom.

- A key ends with the gateway's pool and the second in which it was made. That names one row, to which each commit appends about nine bytes a key. No clock need be right: the second is only a name.
- A repeat or a receipt reads that row. If the key is there, it is answered from the pool's account. If not, it goes on under an account of its own, as before.
- An original that comes after its repeat finds that account. While a row is being read, new keys are added to the reading too.
- A gateway never tells a player that a number was lost. The key might still come by another way, so the copy is asked by the key, and records the loss under it.
- Pages and results are kept by the shard's clock, for a term after the pool's floor passed them. We first meant the gateway to hold its floor back. But a shard's clock stands still in an outage, so a receipt could have looked recent after its page had gone, and been called lost.

**Marks.** A socket needed [a mark](submission-order.md) whenever an earlier update of its own lacked a verdict. That is one update in twenty, so within 20 minutes nearly every socket would have had one.
One mark for the whole pool would have rejected most of what a failover sends again. Instead a pooled update names its socket's last one. If the copy holds that, nothing earlier can be passed, and no mark is raised.

**Only crowds are pooled,** from about 200 players of one gateway on. Below that an account is cheap, needs no read, and keeps its last verdict for a week.

## Measured

One region of three nodes with one loop each, and the generator, shared four cores of a busy machine. The lobby has a small state, and its sequencer is on the same loop.
Eight Java callers stood for gateways: they sent what gateways send, for 3 million players, with no sockets or TLS. One update in five came from a few busy players. The figure is the CPU of the copy's thread.

| updates a second | pooled | an account for each player | a Java client's own numbers |
| --- | --- | --- | --- |
| 40,000 | | 9.9, 10.7 µs | |
| 75,000 to 80,000 | 4.7 to 5.1 µs | | |
| 150,000 | 2.6 to 2.9 µs, in five runs | fell to 25,000 a second | 2.2, 2.4 µs |

In the run of 7.9 million updates, each was confirmed and applied once, and 2,937 repeats through another caller got the first version and result.

The loop takes about 0.4 cores at every rate, since commits and saves come as fast as they can. So a low rate says little. With 4,000 real sockets over TLS at 20,000 a second, an update took 11.1 µs pooled and 17.8 µs not.
**Real sockets at 150,000 a second were not run.** Their gateways took 75 µs an update, and would need eleven cores.

`sockets-lobby.toml` ran for a minute at scale 0.12, with a kill, on four cores that were far too few. Its times are void. It broke no rule of safety in 682,000 observations, among them 755 calls in doubt.

Six planted bugs (`pool-…`) are each caught by a test. With the one that finds no key in its page, every seed of `upgrades` and `mixed` that we tried fails too.

## What went wrong

- **A sealed shard sent pooled calls back,** to be made under their keys. A later update could overtake those, with no fault at all. One seed in 250 showed it. They are now refused in their turn.
- **The copy checked the key's second against its own clock,** with the same effect. Only the gateway does now.
- **A caller with a subject could pool.** Its pool was hashed with the subject, so no repeat found the page, and a fifth of the first seeds failed. Only a node may now.
- **A failover fed itself.** The copy's node was killed at 150,000 a second. Every call in doubt came back under its key and opened an account, and the new host stayed near 10,000 a second for as long as we watched.
  The gateway now holds such a number for ten seconds, and sends the repeat under it. With that, and a generator that backs off as the clients do, the host was at 100,000 a second after 18 s. It had half a core, and cold code.
  At 75,000 a second the same kill left no call in doubt, and the slowest hundredth took 1.1 s.
- **Notes of [unjournaled keys](resent-updates.md) took 15% of the loop** once a commit had been late, in SHA-256. A numbered key now has a cheap hash, and a group's notes go in one message. The gain was within the noise.
- **An erasure waited a week for a pool.** Its key pages keep it waiting until the account closes. That left a row of the verdicts above the gateway's last floor, which no player could ask for. A pool now leaves none.

Scripted cases of a rolling deploy, of a whole restore, and of the restore of either region (`RestoredPoolsTest`) found nothing else. After the sequencer's region is restored, a repeat is in doubt, and a receipt keeps its verdict, as for any key.

## What it costs

- At 150,000 a second the keys alone take 1.6 GB of each replica, and the results as much again if each has nine bytes. A backup and a leave carry all of it. No run lasted 20 minutes, so only the simulator has shown it level off.
- A repeat or a receipt of such a key needs the store, once its pool has pages.
- A gateway that dies still costs an account for each of its players whose update never arrived.
- An ordinary `Idempotency-Key` is not pooled, and has its two rows as before.
