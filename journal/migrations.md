# Migrating a field

## The problem

In a trial, `int level` became `String tier` as the docs then said: add the field, move the value in an update, drop the old one "once every actor has been through that".
Nothing could count those actors, so one player's tier became empty, after `tern check` had passed the build.

## Two builds at once

A new node computes `tier` and saves. Then an old node takes the actor over, and raises `level`.

| option (only the last was built) | verdict |
| --- | --- |
| Carry `level` along, as a dropped field is | The old node's update is confirmed, and never reaches `tier`. |
| Leave `level` out | The old node takes it for the initial value, and answers wrongly. |
| Compute `tier` again if `level` has changed | That loses the new node's updates of `tier`. |
| A second method, from new to old | Both builds could serve. But most migrations have no inverse, and a wrong one loses data in silence. |
| **Write a mark under the old field's id** | An old build cannot read it, and refuses the actor, as it does for a number that no longer fits. It costs four bytes, and availability during the rollout. |

In the recorded schema the old field stays a field, with the names that it is migrated to. So ending a migration is an ordinary drop, and gets the rules that drops had already:
it waits for every region, and an earlier backup is restored only with `--accept-data-loss`.

The method runs if the *new* field is not stored. The first idea, if the old one is present, was wrong for an old field that had itself been added: its recorded initial value is supplied to any state that lacks it, even one that a later build wrote.
The result is encoded and read back, so that no call can tell a migrated collection from a loaded one. At first that [parted shared objects](bugs/O908-a-migration-parted-an-object-that-was-held-twice.md), and [skipped the check of a save](bugs/U906-a-migrations-result-was-changed-as-it-was-stored.md).

## Counting

A counter in each shard would have to start from a scan anyway, and follow moves and restores. So the count is a scan, which walks the bytes by the recorded schema and runs no code of the actor.
It means nothing while an old build can still store old fields, so it is refused until every region runs the last.

That is why a node does not count before it admits the dropping build: it would have to read every region as it starts. Instead, an actor that was left out [refuses to load](bugs/D700-an-unmigrated-actor-lost-its-value.md).
