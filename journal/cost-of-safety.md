# The waits and refusals that each fix brought

Where a fix had to choose between waiting or refusing and maybe being wrong, it chose the first. Each row was written with its fix, and its link gives the reason.
Later changes have narrowed some, such as those about bans and letters that wait. [The limits](../docs/limits.md#what-waits) have what a user meets today.

## What waits

| what | for how long | bug |
| --- | --- | --- |
| Every write of a region on PostgreSQL, while a backup makes its cut | 3.2 s at most | [KN31](bugs/KN31-trades-are-rejected-and-letters-wait-while-a.md) |
| `tern lose` and `tern promote`, just after a region goes down | 3 s, or up to 20 s if other hosts are out of reach too | [R904](bugs/R904-lose-powered-off-a-region-that-answered.md) |
| The end of a leave, with standbys on | Until no other region needs its disks | [R902](bugs/R902-a-leave-destroyed-the-only-standby.md) |
| A task's update that follows over 8 MiB of answers | Until they are all stored | [E120](bugs/E120-a-task-that-read-much-stayed-half-done.md) |
| All updates of a shared actor whose outbox is full. | Until its letters have left, or about 15 s if their receiver is out of reach, and as long again whenever a region returns | [M18](bugs/M18-backlog-of-letters-was-rejected.md), [M37](bugs/M37-a-backlog-outruns-the-next-delivery.md) |
| A store group with two bad disks, of which one is an old copy | Until a newer disk is put back or the region is [restored from the disks that are left](../docs/operating/lost-region.md#if-some-of-its-disks-are-left) | [S7](bugs/S7-old-disk-beside-a-bad-one.md) |
| A region whose store has had a cold start while another is down or out of reach, or two others if there are four or more. It serves tentative calls only, and calls no update lost. | Until it hears from them, shard by shard, or they are promoted or lost | [S74](bugs/S74-a-restart-waits-for-every-region.md), [S43](bugs/S43-the-witness-is-not-heard.md), [K7](bugs/K7-disks-that-go-back-together.md), [S41](bugs/S41-one-answer-vouched-for-every-shard.md), [S42](bugs/S42-an-old-store-calls-an-update-lost.md) |
| Keyed tasks, moves and a leave, in a group that accepted a loss under an older release | 15 minutes | [S122](bugs/S122-a-task-ran-again-after-an-accepted-loss.md) |
| A keyed task that began by the day of a loss that an older release accepted, if its call to a task of that group was left in doubt and has no log there | For good | [S150](bugs/S150-an-awaited-task-ran-again-after-a-loss.md) |
| With PostgreSQL, each failover or move of a shard, in a cluster of several regions | A round trip to the farthest region, or a second if one has just fallen silent | [K7](bugs/K7-disks-that-go-back-together.md) |
| With PostgreSQL, each opening of a shard, and each handover of an actor | A round trip within the region. A handover waits until a silent host has been dropped. | [S43](bugs/S43-the-witness-is-not-heard.md) |
| Each handover of an actor, with four regions or more | A round trip to the nearest third region, or until one is within reach | [S74](bugs/S74-a-restart-waits-for-every-region.md) |
| With PostgreSQL, a region without most of its three or five witnesses, even after a drain. So the last node of several, and a region of two while either restarts. One on an empty disk does not count while another is away. | Until enough are back, or new nodes bear all their names | [S130](bugs/S130-a-lone-node-spoke-for-the-database.md), [S131](bugs/S131-witnesses-that-share-no-node.md), [S160](bugs/S160-an-emptied-witness-counted.md) |
| In a region with a node that has no replica of a group of Tern's own store: a shard's first read and first commit, a commit of over 256 KiB, and any whose witness is slower than the store | A round trip within the region. While all such nodes among the group's five witnesses are silent, until they are dropped. | [K7](bugs/K7-disks-that-go-back-together.md) |
| With PostgreSQL, each confirmed read | A round trip within the region | [S161](bugs/S161-a-read-did-not-ask-the-witnesses.md) |
| Each commit to PostgreSQL | A round trip within the region and a sync of the nodes' disks, not measured. For as long as half of the witnesses are silent, or cannot write. | [K8](bugs/K8-postgres-goes-back.md) |
| A build that drops a field | Until every host of every region runs the build before it | [U4](bugs/U4-old-disk-and-old-jar.md) |
| A node that goes back to an older build after a finished rollout | Until the directory has recorded that, so for as long as its region is cut off | [U60](bugs/U60-an-old-build-in-an-up-to-date-region.md) |
| The copies of a node that was killed | 750 ms, or up to 950 in a region of over 16 hosts | [M10](bugs/M10-two-hosts-serve-one-copy.md) |
| The copies of a shard that has moved | Until half the nodes have acknowledged the assignment | [M52](bugs/M52-a-node-returns-to-a-replaced-coordinator.md) |
| Multi-instance updates in the last seconds of a leave. | Until their verdicts | [M12](bugs/M12-a-leaving-region-refuses-updates.md) |
| A store group that restarts with disks of two histories | Until an operator moves the disks of one history away, and accepts its loss | [O42](bugs/O42-a-disk-of-a-later-term-takes-the-group-back.md), [M60](bugs/M60-a-group-restarts-with-two-histories.md) |
| A node's stop | Until the tables that it has in memory are written | [O40](bugs/O40-a-stopped-backup-dropped-the-newer-disk.md) |
| A claim of a plain name by the second region of a cluster | A few seconds after it joins, until it has a replica of the directory | [G61](bugs/G61-a-second-directory-runs-on.md) |
| In a cluster of one region, a store group most of which starts on copies of its files, or on a copy beside a lost disk | Until the originals are put back, or the copies are restored into a new cluster | [S7](bugs/S7-old-disk-beside-a-bad-one.md) |
| New plain names, joins, leaves and new builds, after most of the directory's members have restarted | A second or two, or until [every region has answered](../docs/operating/runbooks.md#the-directory-waits-to-hear-from-a-region) | [G160](bugs/G160-the-directory-went-back-in-silence.md) |
| There, a replica's move onto a node that is no founder, even from a dead one | Until the members list it in `store.seeds` | [S5](bugs/S5-old-disks-and-a-move.md) |
| Each tentative answer, and each view that shows its update | One commit; if that is 100 ms late, a round trip to a neighbour | [M15](bugs/M15-a-dead-host-loses-answered-updates.md), [L61](bugs/L61-a-tentative-answer-waits-for-a-slow-disk.md) |
| A verdict at a busy copy | One rebase: from 50 ms to about a second, and longer while a backlog drains | [M16](bugs/M16-a-view-shows-a-rejected-update.md) |
| The first start of any new build, even if only its code differs, and the first start on this release | Until the directory is in reach | [D21](bugs/D21-old-build-with-the-same-schema.md) |
| An actor, and its player, after a run of over 40 ms | Half as long as the run, up to 200 ms | [E3](bugs/E3-slow-calls-stall-the-region.md) |
| Updates of over 64 KiB at a host where queues that wait at a ban, or for room for letters, fill twice the sequencers' budget | Until some of those queues move | [L40](bugs/L40-waiting-queues-stop-all-shared-actors.md) |
| A batch for which its sequencer's host has no room. It is dropped and sent again. | 0.8 to 3.2 s | [L6](bugs/L6-a-stopped-store-fills-the-heaps.md) |
| Reminders, after a suspend or a step of the clock ahead. `context.now()` is behind meanwhile. | 70 s | [E25](bugs/E25-a-fast-clock-fires-reminders.md) |
| The letters and reminders of a player whose leak has ended a node, and the letters behind them | Until a release or a new build | [E32](bugs/E32-a-ban-for-memory-sets-sound-letters-aside.md) |
| The letters of a player, three of whose letters have filled the heap, and the letters behind them | Ten minutes for each three, or until a release | [E90](bugs/E90-a-burst-of-leaking-letters-ends-every-node.md) |
| The accepted updates behind poisoned ones, at a sequencer | `host.run_limit_ms` for each | [E11](bugs/E11-a-cut-limit-bans-honest-players.md) |
| A store group most of which has restarted, for every node in `store.seeds` | Until each answers, is taken off the list, or is declared gone | [S5](bugs/S5-old-disks-and-a-move.md), [S1](bugs/S1-seed-of-another-region.md) |
| A copy's tentative calls, after a failover. They are refused after a second. | Until its journal has been run again | [L1](bugs/L1-long-journal-never-loads.md) |
| The first keyed update of a shard's copies after it has moved, and the updates of its stream behind it | A round trip to the farthest region, and at most 750 ms | [K18](bugs/K18-a-resent-update-changes-its-place.md) |
| The first call to a copy whose sequencer may have owed it a push as its shard moved, or to any while a region has yet to answer that shard | A round trip to the sequencer | [M14](bugs/M14-old-view-called-current.md), [L62](bugs/L62-each-copy-waits-after-a-move.md) |
| The verdict *lost*, for an update with a key or over HTTP in a cut-off region | Until the cut heals | [M8](bugs/M8-one-key-through-two-regions.md) |
| Letters, reminders and accepted updates under a ban | Poisoned letters drain at about ten a second. Those of a method that has cost a node wait for an operator | [E12](bugs/E12-a-ban-throws-away-accepted-work.md) |
| Slow letters | Those of over 40 ms get as little as half of a loop | [E1](bugs/E1-a-backlog-of-letters-stalls-the-region.md) |
| A task whose update meets a ban or an old build. It is in doubt. | Until the release or the upgrade, after which it goes on by itself | [E7](bugs/E7-a-ban-rejects-a-half-done-task.md) |
| The retry of a task whose actor has moved | Until the earlier region is in reach | [O2](bugs/O2-a-leave-strands-tasks.md) |
| A query that throws on a view older than its caller has seen | As long as one that returns | [W3](bugs/W3-query-threw-on-an-older-view.md) |

## What is refused

| what | bug |
| --- | --- |
| Every call of a region whose store has gone back, until it has a newer one or is restored | [K7](bugs/K7-disks-that-go-back-together.md), [K8](bugs/K8-postgres-goes-back.md) |
| Every call of a region that has run a second directory, likewise, even if that granted no name or ran on one node of several | [G110](bugs/G110-names-of-a-second-directory-were-granted-again.md), [G150](bugs/G150-a-second-directory-was-never-told.md) |
| Calls to copies in a region that has lost most of its nodes at once, until half are back. While the store is away, a restarted node counts as lost. | [M10](bugs/M10-two-hosts-serve-one-copy.md), [M53](bugs/M53-a-restarted-node-backs-a-replaced-coordinator.md) |
| An old page's query that has become an update | [W102](bugs/W102-an-old-page-repeated-an-update.md) |
| A restore from a backup that is older than the drop of a field, unless `--accept-data-loss` is given | [U121](bugs/U121-a-restore-from-before-a-drop-gave-zeros.md) |
| A receipt that is still tentative, at a host that may have been replaced | [P-6](bugs/P-6-a-replaced-host-says-tentative.md) |
| An update that a copy has to stop. | [M17](bugs/M17-a-stopped-update-is-left-out.md) |
| In a cut, updates of copies that hold over 256 KiB, once their host's budget is five eighths full | [P-12](bugs/P-12-large-copies-keep-a-small-one-out.md) |
| HTTP calls and hellos at a node that is starting, for up to 20 s. Calls over a WebSocket at a node that is behind. | [L9](bugs/L9-late-answers-at-a-restart-and-in-a-flood.md) |
| Part of a burst of updates to many large actors, and forwarded calls while the store is in trouble | [L8](bugs/L8-waking-large-actors-fills-the-heap.md), [G7](bugs/G7-timed-out-calls-stay-in-memory.md) |
| Connections beyond what the limit on open files allows, if that is under 40,960. The start of a node whose `network.max_sockets` passes it. | [X15](bugs/X15-connections-fail-replicas.md) |
| In `tern check` and `tern upgrade`, a build whose own code uses a class that is in no jar | [U17](bugs/U17-libraries-load-differently.md) |
| Under a ban on his letters, each update by a player of a multi-instance type whose `@OnCreate` takes a context | [E36](bugs/E36-a-banned-player-keeps-causing-stops.md) |
| The start of a node on a certificate that its own `authority` does not vouch for | [X62](bugs/X62-replacing-the-authority-cut-nodes-off.md) |
| A restore under a build that uses a dropped field, unless it is the last that the backup recorded before the drop | [D21](bugs/D21-old-build-with-the-same-schema.md) |
| Going back across a dropped field with old code that was built again | [U42](bugs/U42-old-code-built-again-passed-for-new.md) |
| A build in which a record or class among the parameters of an update or a task gains a field | [K11](bugs/K11-old-caller-erased-a-component.md) |
| For ten minutes, in every region, every update that sends anything, of a player three of whose letters were stopped. At a multi-instance actor, every one that could. | [E36](bugs/E36-a-banned-player-keeps-causing-stops.md) |
| The start of a node whose heap lacks room for `host.memory_mib`, 32 MiB for each loop, and 64 MiB more | [X4](bugs/X4-large-updates-end-nodes.md) |
| Multi-instance updates of a region that outruns their sequencer | [L4](bugs/L4-backlogs-grew-on-healthy-links.md) |
| Updates while a tentative view is over 8 MiB, or while a host's copies have used up their quarter of `host.memory_mib` | [L3](bugs/L3-view-fills-the-heap.md), [M4](bugs/M4-many-copies-fill-the-heap.md) |
| An actor's tentative view and updates, while an older node holds a journal that it cannot run | [M32](bugs/M32-view-skips-what-its-host-cannot-run.md) |
| While the store is away, and chiefly for 20 minutes after its shard has moved, updates of a copy that is not in memory, from a Java client or a busy WebSocket that has updated it in the last half hour. For 20 minutes after the upgrade to disk format 5, from any. | [M70](bugs/M70-a-stand-in-shows-an-overtaken-update.md) |
| The repeat of a keyed update that was lost with its host. It is rejected. | [K18](bugs/K18-a-resent-update-changes-its-place.md) |
| While the store is away, a stored copy that no longer follows a sequencer in its own region. Just after a failover, a call that has waited long for a cold copy whose sequencer is late too. | [M83](bugs/M83-a-stand-ins-view-goes-back.md) |
| The rest of an actor's waiting calls, once a run of them has taken 100 ms | [E3](bugs/E3-slow-calls-stall-the-region.md) |
| Slow calls that have waited 600 ms behind their like | [L10](bugs/L10-slow-updates-are-never-shed.md) |
| The calls of an actor whose state is under 256 KiB, and takes longer than `host.run_limit_ms` to load, or whose `@OnLoad` does | [E17](bugs/E17-a-slow-load-stalls-a-region.md) |
| A task's use of its context on another thread | [E16](bugs/E16-a-task-on-another-thread.md) |
| A watch whose value grows while the budget for watches is overdrawn. Its client must watch again. | [X6](bugs/X6-large-watches-fill-the-heap.md) |
| The multi-instance updates of a player's 257th Java client or WebSocket in 20 minutes, and calls that run far ahead of a client's oldest open one | [M5](bugs/M5-players-use-up-accounts.md), [G6](bugs/G6-unraised-floor.md) |
| A player's calls past his rate, in which small messages count for their bytes | [X3](bugs/X3-past-the-rate-limit.md) |
| The rest of a request that is too large, or that no subject has paid for. Its sender may see a reset, and not a 413 or 429. | [X20](bugs/X20-endless-requests.md) |
| Half an emoji in a state, a result, an argument or a key | [U9](bugs/U9-half-an-emoji-was-stored-as-a-question-mark.md), [W7](bugs/W7-half-an-emoji-in-a-key.md) |
| A body that is not UTF-8, and an idempotency key that no header could carry | [W1](bugs/W1-body-that-is-not-utf8.md), [W2](bugs/W2-one-key-split-between-doors.md) |
| NaN, an infinity, a `Map` or a `Set` as an argument in TypeScript | [W9](bugs/W9-values-changed-on-the-way.md) |
| A TypeScript client's calls while its first region is down. It does not go to another. | [U5](bugs/U5-typescript-client-changed-region.md) |
| A Java client's retries after 3 minutes. The TypeScript client's after 14, or after 3 if you gave the key. | [W11](bugs/W11-patient-client-applied-twice.md), [W20](bugs/W20-timely-repeat-sent-too-late.md) |
| Blocking work that goes on for over 3 minutes | [E5](bugs/E5-blocking-work-that-spins.md) |
| A JSON result whose map has a null key. Its caller is told *in doubt*, or of a query *invalid*. | [W23](bugs/W23-null-key-shown-as-a-word.md) |
| Updates of an actor whose record changes when it is loaded, and all calls of one whose set or map a build would merge | [D6](bugs/D6-loading-changed-a-record.md), [U6](bugs/U6-a-new-build-merged-a-set.md) |
| A build that turns a record into a class, or changes the kind of a collection | [D110](bugs/D110-a-record-became-a-class.md) |
| Updates that store a sorted set or map as a plain one, or a map in order of access, a subclass or a reversed view, unless loading makes it so again. A record whose accessor undoes its constructor is saved, at two more encodings and one more load. | [D112](bugs/D112-a-sorted-map-stopped-sorting.md), [D121](bugs/D121-records-that-loading-makes-again-were-rejected.md) |
| A build that turns a class into a record, or whose library has changed since it was compiled. Some inherited hooks do not compile. | [D7](bugs/D7-a-class-that-became-a-record-lost-a-value.md), [U8](bugs/U8-a-newer-library-changed-stored-values.md), [D5](bugs/D5-inherited-hooks-never-ran.md) |
| Shards, to a host that uses a dropped field, unless its very jars were the last recorded before the drop | [U4](bugs/U4-old-disk-and-old-jar.md), [D21](bugs/D21-old-build-with-the-same-schema.md), [U42](bugs/U42-old-code-built-again-passed-for-new.md) |
| A restore into a new cluster from separate backups of regions that have had letters or reminders, unless `--accept-data-loss` is given | [U7](bugs/U7-letter-between-two-reads-of-a-backup.md) |
| A restore that has no backup of a lost region, unless `--without-backup` names it | [U2](bugs/U2-restore-from-a-backup-without-the-region.md) |
| A restore from a backup that lacks a lost namesake's actors, that holds a constant since dropped, or that is of format 2 and has letters, without the operator's word | [U160](bugs/U160-a-namesakes-backup-stood-for-a-lost-region.md), [U161](bugs/U161-a-restore-from-before-a-dropped-constant.md), [U163](bugs/U163-an-old-backup-passed-for-whole.md) |
| A build that goes back across a drop made under an earlier release | [D161](bugs/D161-old-code-was-admitted-after-an-upgrade-of-tern.md) |
| A client's token of another subject than its first | [U151](bugs/U151-a-client-changed-its-subject.md) |
| A confirmed read at a copy that is cut off and behind a version that its client was told tentatively | [M160](bugs/M160-a-tentative-version-was-forgotten.md) |
| An argument of a command that its locale cannot decode, and a key of `tern call` that is not plain ASCII | [U152](bugs/U152-tern-call-changed-text.md) |
| The rest of a task, if one of its updates is confirmed without its result. It stays in doubt. | [E160](bugs/E160-a-task-refunded-an-applied-update.md) |
| Founding a region on a PostgreSQL schema that has been used | [U15](bugs/U15-region-founded-again-on-its-old-schema.md) |

## What else you may notice

- A rejection that has changed the state decodes it again ([U1](bugs/U1-rejected-update-kept-its-change.md)).
- A batch ends after 16 multi-instance updates with a key, or over HTTP, to which the view objects ([M120](bugs/M120-large-repeats-got-no-verdict.md)). A region that joins again also fetches the receipts of all earlier bearers of its name ([M121](bugs/M121-a-receipt-after-two-leaves.md)).
- Each query of a state up to 4 KiB decodes it, as does one of any state unless it is proved only to read, so a `transient` cache does not outlive a query ([U19](bugs/U19-a-query-changed-the-state.md)). No query is proved that touches a collection which is nested or not final, or a class that is not final ([U40](bugs/U40-a-collection-that-changes-when-read.md)).
- The hot actors of one loop share four threads for ordering, where each could use a core ([E4](bugs/E4-a-spin-in-a-stint-was-never-stopped.md), [L22](bugs/L22-a-slow-stint-starved-the-others.md)).
- Blocking work that spins under a lock, or within a finally block's reach, is never stopped. In the game's code it is slowed, and inside the JDK it keeps a core ([E92](bugs/E92-force-breaks-a-shared-list.md)).
- A task that takes over 0.5 s can be cut short by a move, and is then run again ([P-11](bugs/P-11-a-move-runs-out-of-time-behind-tasks.md)).
- Each update of a task costs a second message. It costs rows too if it has a key of its own or a result of over 128 bytes, or is one of more than eight that its actor has had in 20 minutes ([E30](bugs/E30-an-unheard-update-strands-its-task.md)). A hot copy writes every result: 6.1 MB for 100,000 updates ([M19](bugs/M19-a-receipt-goes-back-to-tentative.md)).
- A region that joins again also fetches the receipts that it had inherited ([M170](bugs/M170-a-receipt-at-the-heirs-namesake.md)).
- A task whose call of another task times out stays in memory, and repeats the call about every 1.5 s ([E131](bugs/E131-a-slow-task-cut-off-its-caller.md)).
- While a task with no key runs past its deadline, each update of its caller's later tasks there leaves a record for 20 minutes ([E111](bugs/E111-a-later-task-cut-off-a-slow-one.md)). A task with a key looks for one more record ([E112](bugs/E112-a-half-done-task-was-invalid.md)).
- A nested task of a multi-instance actor needs its sequencer's region within reach ([E33](bugs/E33-a-nested-task-runs-again-at-the-heir.md)).
- Disks hold more. Sequencers keep every key, and forget none while a region is away ([M8](bugs/M8-one-key-through-two-regions.md), [M9](bugs/M9-outcomes-expire-in-a-partition.md), [L20](bugs/L20-an-applied-key-was-called-lost.md)). An unfinished task is kept for a week ([E6](bugs/E6-a-long-cut-pays-twice.md)).
  A replaced node keeps its replica until an operator frees it ([S5](bugs/S5-old-disks-and-a-move.md)).
  A client's last verdicts are kept for a week ([M20](bugs/M20-a-long-absence-loses-the-verdict.md)), and so is an outcome that its task never releases, or whose actor changed hosts before its next update. A task that is retried later than that may be left in doubt by another of its day ([G40](bugs/G40-an-awaited-outcome-stays-for-good.md)).
  A copy writes a small record every five minutes for each Java client or busy WebSocket that updates it ([M70](bugs/M70-a-stand-in-shows-an-overtaken-update.md)).
- Each batch writes a mark, and its host tells up to five neighbours ([K8](bugs/K8-postgres-goes-back.md)). With several regions, a shard that is written to costs each other region a small write a second ([K7](bugs/K7-disks-that-go-back-together.md)).
- Disks and backups hold the secret behind `Context.random()` ([K41](bugs/K41-a-player-searches-for-good-draws.md)).
- Bans lapse ten minutes after their last stop, so an offender has three more stops that often ([E13](bugs/E13-one-player-bans-a-method-for-all.md)).
- A watch ends when its region leaves ([M7](bugs/M7-a-watch-falls-silent-after-a-leave.md)), or when the value that it showed was lost ([W10](bugs/W10-a-watch-shows-a-lost-value.md)). In a full budget, a large one may be ended for a small one ([L30](bugs/L30-large-watched-values-keep-small-ones-out.md)).
- `/readyz` makes an empty commit, so a store whose syncs begin to take over 1.2 s makes its nodes unready until one has ended ([K49](bugs/K49-ready-with-hung-disks.md)). A node that takes 2.5 s to open a shard may lose its shards for a while ([G4](bugs/G4-a-node-without-its-store-keeps-shards.md)).
- While a store is slow, a cold copy that has not found its sequencer in 300 ms costs every region a message and perhaps a read ([M141](bugs/M141-a-cold-copy-stays-empty-while-syncs-stall.md)).
- Fewer large actors stay in memory ([L7](bugs/L7-idle-large-actors-fill-the-heap.md)).
- Reflection does not call an actor's methods synchronized ([E23](bugs/E23-synchronized-ends-a-node.md)), and `SIGUSR2` does not make JRaft's dumps ([S15](bugs/S15-marks-and-a-signal.md)).
- An endless wait to open a file ends its node ([E21](bugs/E21-runs-that-the-watchdog-misses.md)).
- A node halts with code 5 when one of its vital threads dies ([G2](bugs/G2-moves-overflow-the-stack.md)).
- At a planned move, each shard that has a stored copy makes a small write ([M80](bugs/M80-a-late-shard-and-a-late-sequencer.md)).
