# A record for each player, and not for each update

## The problem

The TypeScript client gave every update a random idempotency key, and Tern keeps a record of each key for 20 to 30 minutes, at the copy and again at the sequencer.
At 150,000 updates a second one shard would hold 225 million. We knew by arithmetic: no benchmark had keys at that rate.
A Java client numbers its updates instead, and costs an actor one record. But it keeps its numbers in its own process, and a player's gateway can die.

## Who numbers

Only the last was built.

| option | against it |
| --- | --- |
| Send no key, and let the gateway number | A socket that breaks before the first answer leaves that update in doubt for good. |
| The gateway leases each socket a block of its own numbers | The slowest player holds the floor of all, and numbers no longer form ranges. |
| The gateway numbers, and the copy keeps each player's name for a number until the player has acknowledged it | It alone needs no record for a quiet player, and keeps verdicts in runs. But the alias must pass through the journal, the neighbour's memory, the archive and the heir, and an acknowledgement is a frame that costs as much as a third of a call. It is the next step if a lobby needs millions of players from one region. |
| A session in `hello`, and a number in each call | `InDoubt` gives the application a key to ask again with, from any client. That would have had to break. |
| **The key itself spells the number** | The client does the counting, about 60 lines. |

With `tern#REGION.STREAM.NUMBER.FLOOR` no node keeps anything for a socket, the wire did not change, and the key works over HTTP and from Java.
The stream is hashed with the token's subject, as a Java client's number is.

Two traps. A numbered id is known only in its region, so the key names that, and elsewhere a repeat is in doubt. And a later floor would pass a key that is in doubt, so the client then leaves that stream.

## Where a copy keeps its players

A copy kept each client's account and each socket's mark in its header, which every save wrote whole, and it refused the 100,001st.

| option (reasoned) | against it |
| --- | --- |
| A key for each player, read on demand, as [a single-instance actor has](many-clients.md) | A write for each update. Worse, a returning player needs a read, and promise 5 says that a copy serves without its store. |
| A log of segments, one for each save | The cheapest to write. But an heir would have to search them all for one receipt. |
| **64 pages by hash, appended to, and all in memory as packed bytes** | Up to 64 appends a save, and PostgreSQL rewrites a row at each. A failover reads them all. |

The header is the pages' buffer: past 256 records they all move, and one comes back when it is needed. So an ordinary guild has no pages, and the seeds draw a threshold of 0 or 1, by which half of them write and read pages.
Pages are frozen during a bequest, since the heir may get any mixture of what two owners sent.

## What it costs

- A player is now a numbered client, and meets their two exceptions. A copy that cannot be loaded refuses one who may have used it lately, and so may a region in the last seconds of its leave. A new random key passed both.
- A header has an account for each player of the last 20 minutes, up to 256, and each wake decodes them.
- Like any key, it is [noted at other hosts](resent-updates.md) when it is answered before it is journaled. We first left that out, and a repeat of a lost update took a later place.
  A host tells such an id by its sequence, which is the number plus 2^48, and that makes an account some 30 bytes larger.
- A player's last verdict is never acknowledged, so it is kept for a week if the host has room.
- A player with over 16 KiB of rejections or untaken results stays in the header.

A crowd's updates have [since been pooled](pooled-updates.md), which is the third option above without its acknowledgements.
