# X902. Ticking actors ended every node of a region, and again after a restart

**Fixed.**

**Found by** A test of bad input and limits from outside.

**Showed** Three nodes of 512 MiB confirmed about 3,250 actors of 200 KB with a tick of 9 s. Then one ran out of memory, the others took up its ticks and followed, and after a restart they did so with no calls.

**Cause** A tick or a timer kept its actor in memory, and asked no budget. And a host woke at once all that its shards' outboxes named, and thirty actors a shard for their alarms, however large they were.

**Fix** Two bounds.

- An actor asks for `TimerRoom` at each update, and when a new host finds it: four times its stored size and 4 KiB, of a third of the loop's memory. With none, its ticks get an alarm like any reminder, its timers become reminders, and it rests.
  Each firing asks again. Large actors leave the last quarter to small ones.
- `WakePacer` bounds the loads for alarms and outboxes, and the bytes of the actors so woken until their work is saved. So a disk with too many ticks is worked through, and each is put away as it is read.

Four times the stored size was too little for many small collections: in three runs they left 457 to 507 MB of a 537 MB heap in use. So `ObjectWeight` estimates the objects from the bytes, whenever their size has changed by an eighth. The same load then left 392 MB in use, in one run. The estimate cannot see `transient` fields.

We did not refuse the update that sets a tick. A failover, a state that grows and an old disk all pass the budget with no such update, so putting away was needed anyway, and a sequencer cannot refuse what a copy has answered.

**Cost** Beyond the budget a tick fires once a second at most, each firing may be a load, and a timer is as late as a reminder. `tern_host_tick_put_away_total` counts them.
In disk format 7 a header may have both a tick and an alarm, and then has no mark in the outbox.

**Test** `TickBudgetTest`.
