# Telling copies the keys of other regions

## The problem

A caller may repeat an idempotency key through a second region. The sequencer applies it once. But that region's copy was sent only states, so it applied the repeat on top of a prefix that had it.
Its tentative view showed the update twice until the verdict, which in a partition is long ([M8](bugs/M8-one-key-through-two-regions.md)).

The repeat may come after the cut has begun. So a copy must know the keys before it needs them: all those of the last 20 minutes, with the state that contains them.

## Options

| option | why not |
| --- | --- |
| Keep the keys in the state's bytes | Deltas and handovers would carry them for nothing. But each save copies them all, and 100 keys a second make a small actor 1 MB. |
| Keep them in the headers, up to a bound | A header is written whole, so the bound is a few hundred. |
| A row for each key in each region | It more than doubles the writes of a keyed update. |
| Have a copy fetch what it lacks | Until it has, it shows a state whose keys it does not know. |

These were reasoned, and not built.

## The choice

- **A push carries the keys since its base,** as a hash, a version and an age: about 13 bytes each. A region is not sent its own. A snapshot, or a push that catches up, carries all since the copy's last acknowledgement.
- **A sequencer stores nothing more.** It holds the keys that some follower within reach has not acknowledged (`RecentKeys`). For a new follower, or after a cut or a failover, it first reads them from its stored verdicts.
  A number in its header, which sequencers did not use, says whether it has ever had such a key.
- **A shard keeps one table for all its copies** (`ConfirmedKeys`), appended to a page in the store no later than the state. So a copy at rest takes a push without waking, and no header changes.
- **A repeat is still journaled,** for only the sequencer has its result. A view skips it if its own prefix has reached the key's version. An update that was made over 20 minutes after the key's verdict is new.

Numbered keys, and updates with no key, add one byte to a push, and are looked up nowhere.

## Limits

Memory is finite. The table takes a sixteenth of the host's memory, at 72 bytes a key, and then drops its oldest. A copy that starts or catches up is sent the latest 65,536 of an actor, from at most 8 MiB of verdicts.
Beyond these a view may show a repeat twice, as it did. The update is still applied once.
Keys that disk format 7 confirmed are sent only once the actor has had another.
