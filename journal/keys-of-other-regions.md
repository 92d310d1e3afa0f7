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
- **A repeat is still journaled,** for only the sequencer has its result. A view skips it if its own prefix has reached the key's version. An update that was made over 20 minutes after the key's verdict is new, unless its date says otherwise.

Numbered keys, and updates with no key, add one byte to a push, and are looked up nowhere.

## No key is missing without a trace

The first version had bounds, beyond which keys were simply missing, and a repeat showed twice
([S10002](bugs/S10002-large-results-make-a-view-show-an-update-twice.md), [V11002](bugs/V11002-a-late-dated-repeat-shows-twice.md), [N7](bugs/N7-beyond-its-sizes-a-view-showed-a-repeat-twice.md)).
Now a view runs a chosen key only if it is sure that its prefix lacks it. `ConfirmedKeys` decides that, for new updates, rebases and stand-ins alike.

| a key is missing because | its trace | a new update that may repeat it |
| --- | --- | --- |
| A push takes 65,536 keys, from 8 MiB of verdicts. Or neighbours passed on a state without its keys. | A gap of versions, saved with the state (`KeyGaps`). The copy fetches those keys, 32 MiB of verdicts at a time. | is refused until they have come |
| The table takes a sixteenth of the host's memory, at 72 bytes a key. | A Bloom filter, at 4 to 8 bytes (`EvictedKeys`). The page stays in the store. | is refused, and that key is fetched for the retry |
| It expired after 20 minutes. | None is needed. A repeat's date is within 15.5 minutes of the first call's. | is in doubt if its date is over 4.5 minutes old, as on any busy shard |

An update that is in the journal cannot be refused any more. The view then stays on its older prefix, until the keys have come or the prefix has that update.

These were weighed, and not built:

| option | why not |
| --- | --- |
| Refuse every chosen key while any is missing, and fetch nothing | 55 keys a second fill a push in 20 minutes. After a cut or in a new region, such an actor would refuse all keys for 20 more. A full table would do so for ever. |
| Let the push wait until all verdicts are read | 1,000 HTTP updates a second keep 180 MB of them. Every caller would wait for that after each failover, also those with no key. |
| Store the keys by version at the sequencer | A fetch would read less. But it adds a write to each save, the rows must move and expire with the verdicts, and data of earlier releases needs the scan anyway. |
| Ask the sequencer about each doubtful key | It answers nothing in a partition, where a filter still passes new keys. |

## Costs

Numbered and pooled keys, and updates with no key, are never refused for any of this. A push has one more byte.

- While a gap is being filled, chosen keys are refused, and callers retry. That takes a round trip and a read for each 32 MiB of the actor's verdicts, or for each 65,536 missing keys.
  If the journal has a chosen key, the tentative view and the region's verdicts wait too. If a cut comes in that time, so it stays until the cut heals.
- That view [is stored](bugs/X11704-a-restart-in-a-cut-leaves-no-tentative-view.md), so that a copy which is loaded anew in the cut serves it too.
- Beyond the table's memory, a few new keys in a million are refused for up to 25 minutes, and ever more once the filters have half the host's memory. A true repeat of an evicted key is refused in a cut.

Keys that disk format 7 confirmed are sent only once the actor has had another.
