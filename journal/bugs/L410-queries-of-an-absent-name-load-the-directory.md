# L410. Every query of an absent name is written to the directory's log

**Open.** Found by reading, and not measured. No answer is wrong.

**Shows** Each query of a plain name that has had no update adds a peek to the log that all regions share for their claims. Queries of one name do not share a peek, as updates share a claim.
So a much-read actor that nobody has updated, such as a set of default settings, can slow the creation of names everywhere. A watched query of such a name also asks the nearest replica twice a second.

**Bounds** A loop packs 2 ms of peeks into one entry, and has at most 8,192 entries open. A player's rate and open calls are limited, and he could always cause a claim with each name that he may call.

**Until then** Update such an actor once.

**A fix** Keep one peek in flight for each name, and let the queries that arrive meanwhile share the next. They must not share the present one, which may have been answered before they began.
