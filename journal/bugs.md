# Bugs

The later bugs, and all that are open, have [a list of their own](bugs/README.md). These are the earlier ones.
Unless it says otherwise, each has a test that failed before its fix. A seed reproduces a bug only on the code that had it.

| found by | what went wrong | fix | test |
| --- | --- | --- | --- |
| seeds 128 and 1500 of the first 1,500 | A region could never finish leaving. It had won the claim of a multi-instance actor without hearing so, and had journaled updates for it. Its sealed shard would not create the actor, its heir could not until it had left, and it could not leave until the journal drained. | A sealed shard creates an actor that its own journal waits for, and hands it over in the same batch. | `RegressionTest` |
| reading the rule for old receipts | After 19 minutes of partition, an update lost in a crash ended in doubt instead of rejected, because its age was judged by the client's oldest open update. By the code, its receipt would then have read as confirmed once the client's floor passed it. | A copy never forgets a client that has an update queued, and so knows that a later number is lost. A verdict of "in doubt" is stored. | `RetentionTest` |
| reading the shard clock | An update lost in a crash later read as **confirmed**. A shard's clock is saved only with a write, so after a lull a crash set it back by the whole lull. The receipt then still seemed recent when its rejection had expired and its client's floor had passed it. | A receipt's time is at most 55 s past the clock that the store has confirmed. The first update after a lull waits, at most 250 ms, for the clock to be saved. | `RetentionTest` |
| reading what passes no gate | A call was **applied twice**. It lay in the socket of a host that was paused for 26 minutes, while its retry was applied and then forgotten. On waking the host forwarded it, or ran it as a task, and neither needs a commit. | A shard that the store has not confirmed for 5 minutes commits before it lets a call go on. | `RetentionTest` |
| reading against the largest message | Nothing bounded a shard's batch. Eighty results of 1 MiB, or 80,000 rejections under a long key, made a commit of over 80 MB, which no message can carry. | A run of calls, a journal batch, a page of verdicts and a save are each bounded by what they will write. A shard with 12 MiB in its open batch defers or refuses more, and one near the limit gives up its epoch. | `WaywardActorTest` |
| the same | Results that clients had not acknowledged piled up in the actor's header. Twenty clients with 4 MiB each crashed its shard. | Past 8 MiB the oldest results and reasons are dropped. The outcome and version stay. | `WaywardActorTest` |
| the same | Only a new call raised a client's floor. So while the backlog of a client that had stopped calling drained, every result stayed in the copy's header, which each save encodes. | The client also sends its floor after each 32,768 verdicts. | `WaywardActorTest` |
| reading the undo | An update that throws is undone by running the earlier ones again. A nondeterministic one among them was then saved with another effect than it had been answered with. | The undo compares results. If one differs, the calls are run afresh with a checkpoint after each. | `WaywardActorTest` |
| the same | An update that changed the state and then threw `Malformed` was answered as invalid, and its change was kept. | It is undone like any other. | `WaywardActorTest` |
| deploying an actor under the other kind | Single to multi: every call crashed the shard. Multi to single: the next update silently dropped the sequencer's record of its copies. | The first now works. The second refuses calls, and loses nothing. | `WaywardActorTest` |
| reading tasks | A task ignored `ifVersion`, and its result had no limit. | Both are invalid. | `WaywardActorTest` |
| the outside audit | A client that had resent an update to a new owner still took the old owner's tentative answer, so the update could land later than its answer implied. | Only the latest attempt's tentative answer counts. A key that the caller itself sends twice can still move; `docs/promises.md` says so. | `CallerTest` |
| a test that failed once, and reading | A stopping leader could close in the turn in which it heard of its successor, before its listeners had. | It stays one tick more. | `ReplicaTest` |
| the slowest calls of `tour.toml` | After a kill or a pause, callers in other regions waited 1.8 to 2.0 s, although the shard had its new owner within 0.4 to 0.9 s. A call forwarded to the dead host just sat out its time. | It is forwarded again as soon as the owner abroad changes, and from then on can no longer end as refused. | `ForwardingTest` |
| following up the `Host` fuzzer's widest `Track` | 32 messages of 30 bytes had a million updates rejected as lost. The copy's header passed 64 MiB, could never be loaded again, and crashed its shard at each try. Dropping old reasons only raised the count to about 170. | A copy holds at most two million lost outcomes, and records none while writes back up. | `HoardingTest` |
| the `Http` fuzzer | A client that sent its request and shut its output at once sometimes got no answer. Netty reads a half-closed socket even with reading switched off, and did so before the handlers were in place. | A connection is first registered on the loop that serves it, with its handlers. | `HttpServerTest` |
| an input written for the `Messages` fuzzer's bound on allocation | A cluster report allocated 900 bytes for each of its own, so one message could ask for 58 GB. | A report names at most 100 regions. | `MessagesFuzzTest` |
| `workloads/overload.toml` | Under twice its capacity a region served nothing, and still nothing 13 s after the load had gone. | Hosts queue calls where they can see them, and shed; see [overload.md](overload.md). | `AdmissionQueueTest` |
| the failures of `ownership.toml` | A minted key that was first called after its region had been sealed failed until the whole region had left. | The sealed shard has its heir create the actor. | `LeavingTest` |
| `tour.toml`, once commits were 4 ms apart | After a kill, the calls of one host took 20 to 80 ms for at least 35 s. A refusal reaches the host 20 ms late; the commits sent meanwhile were refused as too early, and so on for as long as one shard was in every commit. | After a failure, no new commit leaves until all in flight are through. | `ResendTest` |
| `workloads/overload-hot.toml` | One actor called at twice its capacity had every node of its region dropped in turn. | Its queued calls run early once they would take 10 ms. | that workload only |
| `workloads/overload-cold.toml` | Calls to cold actors slipped past the shedding, and goodput fell to 1%. | Cold calls are refused while the loop owes too much work to its reads. | `PendingReadsTest` |
| a full disk in `lobby.toml` | A copy that got two pushes between saves wrote its whole state. With a lobby of 1 MiB, fifteen nodes wrote 350 to 550 MB/s for 37,000 small updates a second. | It writes the difference from what it last saved. | `CopySaveTest` |
| `tour.toml` | The bench said that the nodes of a region that had left "exited by themselves", and failed rule 6. It had looked between its own kill and the record of that kill. | The record comes first. | `CrashReportIT` |
| an acceptance test, failing once | A host back from two seconds of isolation or pause showed a view that lacked its successor's last two updates. It had most likely heard from its region before hearing of the new assignment. | After any spell out of touch, a shard's copies answer only once the store has confirmed its epoch. | `FiveRegionsIT`, which does not hit the moment every time |
| the repeated audit | A view showed a keyed update whose own answer was waiting for the journal. The host was replaced, and the retry landed behind later updates. | Such a view waits with the answer. | `RetentionTest` |
| reading | `staleMs` counted from when the host noticed a silence. After a restart inside a partition, or in a copy that had unsubscribed, the state was older than it said. | A copy stores when it was last current. | `RetentionTest` |
| reading; a node that exited in `lobby.toml` | A copy kept every verdict that its client had not acknowledged as objects, and wrote them all with each save. A dead client's five million would have wedged the shard. | Beyond 64, a client's verdicts go to pages under keys of their own, once. | `ManyVerdictsTest` |
| reading against the largest message | A sequencer that owed its regions over 64 MiB of verdicts could not be handed over, and its region could not leave. | A leaving region lets its copies catch up first, and gives the actor up once it owes 24 MiB or less. | `ManyVerdictsTest` |
| reading | After a partition of over 4 minutes, a receipt whose client had moved on said "expired" less than 15 minutes after its verdict. | A rejection is kept for a term from when the client's floor passes it, so age no longer counts from the receipt's issue. | `RetentionTest` |
| the audit's record, counting nodes that start | Thousands of HTTP calls were answered after 2 to 3.7 s. A node that knew no region held each for its whole deadline, which began only once the request was read. | Such a node refuses at once, and time in the socket counts; see [two-seconds.md](two-seconds.md). | `HttpServerTest` |
| the audit's `ownership` | In a region cut off from the directory, each first use of a name waited 1.7 s to be refused, 70,000 times over. | After 3 s of silence they are refused at once. | `SilentDirectoryTest` |
| the logs of a five-site audit | A machine whose network stalled for about a second now and then was dropped, and given its shards back, again and again. | A process that was back within 2 s is allowed that much for a while. | `FailoverTest` |
| `workloads/overload-cheap.toml` | A host counted the reading of a flood as other work, and gave calls twice that time, so the flood stayed in its sockets for seconds. It also stopped shedding whenever its queue was empty for an instant. | Reading is discounted, and shedding ends only after 250 ms of calm. | `AdmissionQueueTest` for the second; that workload for the first |
| planning a rolling upgrade | An older build **dropped the fields** that a newer one had stored, at its next update. | Unknown fields are carried, at any depth. | `EvolutionTest`, `UpgradeTest`, `UpgradeIT` |
| the same | A tentative update was rejected if its sequencer's node had not yet been upgraded to know its method, and a call of such a method was *invalid*. | The update waits, and the call is refused. | `UpgradeTest` |
| the slowest calls of `failover.toml` | After a kill or a drain, first calls to a copy in another region waited 0.9 s, and then got a stale view. Its subscription had gone to the sequencer's old host. | It is sent again as soon as that host changes. | `ForwardingTest` |
| reading | A host whose wall clock stepped ahead **deleted actors** that had days to live. | A term of life must also have run on the shard's clock. | `AlarmsTest`, `EffectsIT` |
| reading expiry against upgrades | An actor in daily use under a build without `@Expires` was **deleted** once a build with it came back, by the term that the first had begun. | A term names the version that began it, and any later update voids it. | `AlarmsTest` |
| reading the farewell | A letter was **applied twice**. Its receiver had forgotten the sender, then heard from it again with a letter that found no room, and so took a stale delivery for new. | A letter below its sender's floor is never new. | `SenderPositionsTest` |
| the same | Senders whose clocks ran ahead were kept until that time came, and 50,000 of them shut out all others. With long keys they made a header of 60 MB. | Senders are bounded in bytes, and when room is short all finished ones are forgotten. | `SenderPositionsTest` |
| reading | Three actors in a ring, each with 2 MiB of letters to pass on, waited for each other for ever. | A letter fits if its sender is at least as full. | `EffectsTest` |
| reading who wakes a sequencer | A cut-off copy **stayed behind for good**, and called itself current. Its sequencer had been woken for a letter, and took that mark in the outbox for its own. After the next crash nothing woke it. | A feed that resumes writes its mark. | `RegressionTest` |
| reading against upgrades | An update that may have been applied was called **invalid**, when its retry met a build without its type. | It is in doubt. | `CallerTest`, `ForwardingTest` |
| the same | A watch of a query that its host's build lacked ended, while a call was retried. | It waits for the upgrade. | `UpgradeTest` |
| reading the annex against the largest message | Each annexed client could hold 8 MiB of results, written whole at each call. Nine that called together crashed the shard. | One save of the annex keeps 8 MiB in all. | `WaywardActorTest` |
| reading | One player's Java client could take all of a loop's room for watches. | Watches count against the player's allowance. | `AccessTest` |
| reading what else can outlast an outcome | A call was **applied twice** after lying for 40 minutes in the socket of a paused node. The earlier fix relied on the node having lost its shards, which the only node of a region, or a gateway, does not. | A loop that was frozen for a minute refuses updates for 2 s. | `RetentionTest`, `CallerTest` |
| the same | A client that woke from a long pause to news of a failover sent its overdue updates again, by when their outcomes may have been forgotten. | No attempt begins after the deadline. | `CallerTest` |
| the same | A task whose host was paused, or whose blocking work hung, **applied its update again** long after its retry had. | A run may make updates for three minutes. | `RetentionTest` |
| reading handovers against leaves | A late page of a handover replaced a verdict at the heir by the tentative answer before it, for ever. | Tentative memories are not inherited. | `LeavingTest` |
| reading letters against restores | Letters were numbered by the wall clock. After a restore, those of an actor whose lost region's clock had run ahead were **dropped** as repeats. | Each era has numbers of its own. | `RestoredEffectsTest` |
| reproduced on real nodes (A1) | A region left and joined again at the same addresses. A node on a disk from before became the leader, and old state was **confirmed**. | Each store has a random id, which every message carries. A node with another store's disk stops. See [identity.md](identity.md). | `ForeignDiskIT`, `FoundingIT` |
| the same (A2) | The sole founder of a region that had grown came back empty, founded again and confirmed writes. So did one on an old copy of its disk. | Only a command founds, and only the disks that it named. A lone disk waits for `store.seeds`. | `EmptyDisksIT`, `FoundingIT` |
| the same (A3) | With `store.groups` changed, half of the actors read as new. By the code, a node with an empty disk would also have made a new schema in an emptied PostgreSQL database. | The fixed settings are stored at the founding, and a node that differs stops. | `ForeignDiskIT`, `PostgresFaultsIT` |
| the same (A4) | Two empty disks and a lagging third served old state as confirmed, with no warning. | An empty majority waits for `tern accept-loss`. | `EmptyDisksIT`, `RejoinGuardTest` |
| review of the fix for A2 | A lone founder could grow with no `store.seeds`, and then served old state from an old disk. With seeds, it did so for a group that no seed held. | A lone replica grows only onto a seed, and waits for the members that its seeds know of. | `StoreRegressionTest` |
| review of the fix for B9 | An emptied node passed `/readyz?strict=true` before it had opened its replica of the directory, and `fault start` did not wait for that replica. Emptying a second one then would stop the directory. | The missing replica is a warning, and `fault start` waits for it. | `StoreRegressionTest` |
| the same | A disk from before a rejoin, whose own members had all been replaced, was never turned away if the new store had restarted and waited for that node. | It stops if most of another store's group 0 counts on it. The message says that either side may be the old one. | `AdoptionRulesTest` |
| the store's seeds, in that review | A sound member that had never stopped voted in the term after a loss, reopened, and was then set aside as outdated and copied afresh. | It asks the guard again before it votes. | `StoreRegressionTest` |
| the same | A group that went on without a member declared gone kept its terms and epochs. If that member had held the last copy of a write, and returned, it was overwritten. And epochs would have overflowed a shard's tickets after 32 losses. | The term jumps as for an accepted loss, at most 31 times. | `StoreRegressionTest`, `RejoinGuardTest` |
| review of the fix for A4 | `tern accept-loss` let a region, or the directory, forget what other regions remembered, so an actor could fork. | It is refused in a cluster of several regions. | `EmptyDisksIT` |
| the same (B7) | A member that was no founder came back empty while its group had no leader, and the group waited for ever. | A replica with no leader reminds its members, and one that holds nothing opens a replica. | `EmptyDisksIT` |
| the same (B9) | With one region cut off, restarts in others left the directory waiting. The upgrade procedure allowed that, and neither `/readyz` nor `tern status` showed it. | Both say so, and `tern upgrade` waits for `/readyz?strict=true` on every node. | `EmptyDisksIT`, `ClusterDiagnosisTest` |
| the same (A5) | One flipped bit on each of two replicas and an empty third disk had both survivors set aside whole. Following the advice gave an empty group, and deleted them. | [Parity mends a snapshot in place](disks.md), disks are scrubbed, and what may be a last copy is kept. | `DiskFaultsIT`, `DamagedDiskTest`, `SetAsideFilesTest` |
| the same (B8) | A live node with a full disk was never replaced, and answered nobody, so one more restart stopped its group. A block that could not be read started no rebuild. | The replica says how far it had come, the node reports its disk and is replaced, and an unreadable block is damage. | `DiskFaultsIT`, `FailingReplicaTest`, `RegionPlannerTest` |
| the same (B10) | One failed fold made every later snapshot fail. | The next to need the fold tries it again. | `TablesTest` |
| store seed 1673 | Damage had cut every log back to before an earlier accepted loss, so accepting the next did not move the term on. An epoch was granted twice, and what was set aside did not count as a last copy. | The term moves past the damaged logs too. | `RejoinGuardTest` |
| store seed 2106 | A follower whose damaged log was cut back to its snapshot never caught up, and on JRaft itself it could stop on a failed check. The leader had stepped back past that snapshot, and the follower refused every entry that it no longer had. | The follower takes what its snapshot covers as matching. | `DamagedDiskTest`, `JRaftInternalsTest` |
| store seed 6158345 | A follower never caught up. The leader had missed one of its replies, and offered it a snapshot from before what it had applied. JRaft fetches such a snapshot and then refuses it, every time. | The follower answers that it has the snapshot already. | `ReplicaTest` |
| review | A snapshot is saved while entries are applied, so its tables can be ahead of it. With the log damaged and a loss accepted, new entries took those indexes, and that replica alone skipped them: a fork. | A replica whose log lacks those entries opens with its snapshot moved up to them. | `DamagedDiskTest` |
| review | A block at the end of a log that the disk would not read was taken for a torn write, and cut off for good. | It is damage, and the file is set aside. | `UnreadableSectorTest` |
| `DamagedDiskTest`, under load | The scrubber "mended" a snapshot that JRaft was deleting, and advised replacing a sound disk. | A snapshot that has been replaced is not mended. | `DamagedDiskTest` |
| store seed 500071 | A leader that was removing itself crashed with the last entry, and another member was lost. The rest needed its vote, which their shorter logs could not get. | It votes for a log that lacks only its removal. Fetching the entry from it, the first fix, left the group stuck unless the others had restarted too. | `StoreRegressionTest` |
| store seed 2024480 | A node deleted its replica of the directory just after it had become a member, on plans from before that. One more lost disk left the group waiting for an operator. | No replica is retired while a leader speaks to it. | `StoreRegressionTest` |
| looking for the siblings of A5 | Damage to a log's last batch was taken for a torn write, and dropped in silence. Tables that were ahead of a damaged log were deleted. A table that rotted before its first snapshot was saved as sound, and the log that could rebuild it was dropped. | The log notes how far it is synced, such tables are set aside, and a snapshot verifies its new files. | `DamagedDiskTest`, `SegmentLogTest` |
| store seeds 3620, 6152104 and 6153596 | The last survivor's snapshot had rotted beyond its parity, so it was set aside whole, with sound tables and a sound log. The group stayed stuck though a full copy existed. | [It takes a new snapshot](disks.md) of its own tables. | `DamagedDiskTest`, `DiskFaultsIT` |
| store seed 4060923 | A power cut brought back damaged data that a replica had deleted after catching up. With one other disk damaged the group counted two, and waited for an operator. | The deletion is synced. | `StoreRegressionTest` |

Two ways in which a slow HTTP client could exhaust a node's heap are in [security.md](security.md#one-clients-share).
| reading the backup against a join | A backup of all regions **silently lacked** an actor that moved, while it ran, to a region that had joined since it began. A restore then started that actor afresh. | The search for a moved actor reads the topology again. | `BackupTest` |
| the first test of a watch across a restore | A new watch of a multi-instance actor was **shown the state that had been lost**, and then nothing, for as long as an older watch of the same query lived on its caller or gateway. | A mark counts the restores before it, and a watch whose mark a restore has undone ends. | `SafeguardsTest` |
| reading how a schema is chosen | All regions in one database **shared one store** if the URL had `currentSchema`, or if PostgreSQL cut their long names to the same. | The schema is set after connecting, and a long name is refused. | `PostgresStoreIT` |
| 10,000 queries of 3.6 MB over WebSockets | The node ran out of heap. A host counted the results at its gate only when it let a call in, and these had all been let in first. | A large result of a query is refused once the gate is full. A socket's large answers are counted as they are written. | `HoardingTest` |
| reading what a socket keeps | Each watch kept its arguments, up to 64 KiB, and no bound counted them: 8 GB for each loop. | They count as the client's share of the loop's memory. | `HostileClientTest` |
| playing a hostile player | A player's allowance at a gateway left out inquiries, watches, and the padding around arguments. So one player could hold the node's whole budget for requests. | All are charged. | `AccessTest` |
| the same | A player who might only query a multi-instance actor could write to its copy, and use up its room for clients, by making up receipts that named the query. | A receipt must name an update. | `AccessTest` |
| the same | A call to `/%761/actors/...` was taken for a probe, and passed both of HTTP's budgets. | A path with an escape is charged. | `OpenRequestTest` |
| the `Messages` fuzzer | A request to install an actor could name one shard and carry an actor of another. The restore sends none such. | It is malformed. | `MessagesFuzzTest` |
| the outside audit, once it counted nodes that had just started | 1,820 answers of 1.9 million took over 2 s, the worst 2.9 s. A cold loop spent up to 570 ms on its sockets and then 2 ms on its tasks, so deadlines and responses queued for many turns. | Tasks get as long as the sockets had. **That is not all of it:** a short run then passed, but the whole one missed again; see below. | `TransportTest` |
| asking why a test had to allow a watch an older first value | A query is evaluated only while a watcher waits, and its last value is kept for up to 20 s more. A new watcher was first given that value, 12 s old in the test, as fresh. | An outdated value is evaluated again first. It is given as it is only if that fails, or is already under way. | `SafeguardsTest` |
| reading | The stints of some 46 hot actors of one shard, ending together, could write more verdicts than one batch holds. The shard would have been reloaded. | A stint's end waits for room. | none: it needs about 60 MB in one commit |
| seed 1146079, of 100,000 new ones | A `deleteAfter` of a few seconds came 20 s late. The actor had moved to a shard whose clock was long unsaved, and that shard then changed hosts. | An arrival saves the clock, as setting a term does. | that seed only |
| seeds 1127217 and 1195136 | Not Tern but the checker. The simulated network delivered a call twice; the first was lost with its epoch, and the twin was accepted in the next. That is [a lost update sent again](resent-updates.md), but the checker counted one sending. | A repeated call that two epochs each accepted counts as two attempts. The checks are unchanged. A first try excused any repeated call before a failover, and was withdrawn as too loose. | those seeds only |
| a new check, at seed 371 | A deposed copy took a push that answered updates which only its successor had accepted. Nothing of it could be committed. | A push from beyond the journal is ignored. | the planted bug `copy-takes-successors-verdicts` |
| a task with two branches, retried (A6) | The retry **applied one update twice, dropped another, and was confirmed**. A task numbered its calls in the order that timing gave them. A retry also went another way if a query's answer had changed, and a task could make up for a refused update that had been applied. | Each task has a [log](tasks.md). A retry is told the same answers in the same order, and is refused any other call. | `TaskReplayTest` |
| the same (A7) | The retry minted a new key, so 50 gold became 100. | Keys come from a seed in that log. | `TaskReplayTest` |
| a key made up by a player (B6) | An update or letter to a minted key of a region that never joined was accepted and retried for ever. It blocked a leave. | The update is refused. The letter is rejected once a linearizable read of the directory shows no such region. | `UnknownRegionTest` |
| 1,000 keyed updates of one client, with no fault (B1) | 24 were **accepted out of order**, because some waited for the store to say whether they were repeats. Retries, and shards that moved, reordered updates with and without keys. | A copy serves each stream in order, and journals its highest position. What comes from below it is rejected. | `UpdateOrderTest`, `SocketTest`, the invariant `SubmissionOrder` |
| a spilled journal that drains (B2) | A confirmed update took 10 s to show in the default view, which said `staleMs=0`. No rebase started while any batch was spilled. | A rebase reads spilled batches back, and a view that lags says so. | `WarmCopyTest` |
| many stored keys, and a store that is away (B3) | Up to 99% of keyed updates to a warm copy were refused, because a filter of fixed size had filled. | The filter grows. | `WarmCopyTest`, `BloomFilterTest` |
| stalled disks, and then a dead coordinator (B4) | None of 60 warm copies served. The election had left the living hosts out of touch for a moment, after which only the store could vouch for them. | Two heartbeats in touch with the region do as well. | `StalledDisksIT`, `WarmCopyTest` |
| reading the fix of B4 | A replaced host that heard its region, and was not heard, took the coordinator's summonses for being in touch. It **showed a view without its region's later updates** for as long as the fault lasted. | A report counts only if the host has its sender's assignment. | `WarmCopyTest` |
| reading the fix of B3 | The filter grew without bound, outside `host.memory_mib`, and still had a few new keys in a million refused while the store was away. | The keys of copies are kept as whole hashes while there is room. All filters share a budget. | `KeyFilterTest` |
| reading what a socket holds | A player could make each socket remember 200 KB of keys that no budget counted, even with calls that were forbidden. | They count against the socket's share of the loop's memory. | `SendOrderTest`, for the count alone |
| reading how long marks last | With `withResubmitsLost`, a client that heard of a loss after 20 minutes submitted the update again, when the copy may have forgotten that a later one had passed it. | It is resubmitted only within 15 minutes. | `SendOrderTest` |
| reading `TernClient` | An update made on the client's own thread, as in a callback, was **applied before an earlier one** that another thread had made, because it skipped the queue between the threads. | It skips the queue only if that is empty. | `ClientOrderTest` |
| a record that checks its list, changed in place (A14) | **A state that could not be read again was confirmed.** The actor was lost to all calls, and a copy that rebased onto such a state crashed its shard again and again. | A save is [read back](schemas.md) unless the compiler proved that it can be. No failure to load gets out of `LiveState`. | `UnreadableStateTest` |
| renaming the field `gold` (A15) | **10,000 gold became a confirmed 100.** A changed type or a renamed reminder's method stranded actors, and `tern upgrade` exited with 0. | [Schemas are recorded](schemas.md), and such a build is refused. | `SchemaChangeIT`, `BuildAdmissionTest`, `SchemaHistoryTest`, `RestoredSchemaTest` |
| reviewing the schemas | A build that made a type multi-instance was admitted without a word, and a retry across the change was **applied twice**. | It is refused unless the class says `@Dropped(Dropped.OUTCOMES)`. | `BuildAdmissionTest` |
| the same | Going back was admitted, with the word that all data was kept, to a build that lacked a record's component. Its first update that made the record anew **lost the component**. Going back past a drop showed the dropped field in place of its successor. | Going back may lack only fields of the actor itself, and none if it uses a field that was dropped. | `BuildAdmissionTest`, `SchemaHistoryTest` |
| the test of a dropped update | A build in which no update could set a reminder never looked for those that an earlier build had set. | It looks if any recorded build could. | `BuildAdmissionTest` |
| reading | If a query became an update, a sequencer on the old build ran the query, and **confirmed an update that changed nothing**. | It waits for the new build, as for any update that it lacks. | `BuildAdmissionTest` |
| a restore into a new cluster (A8) | An actor in no backup **lived in two regions**. The heir created it by its pointer, and another region by a claim, for the restore had claimed only the names that it installed. | Each name is claimed along with the heir's pointer. | `OneLifeTest` |
| an heir that left during a restore (A9) | A surviving actor **forked**. The heir's empty shards had passed on their pointers before the restore gave them more. | No shard begins to leave, and no leave ends, during a restore. | `OneLifeTest` |
| a repeat after a restore (A10) | It was **confirmed and not applied**, from an outcome that a region had kept of the actor's lost past. The same went for clients kept outside the header. | An outcome's key names its era, and [each attempt at a restore has its own](restore-eras.md). | `RestoredOutcomesTest` |
| the first seeds with restores, and reading | The same for a keyed update of a multi-instance actor, and for a task, whose records do not go back with the state. | They note their era, and such a repeat is in doubt. | `RestoredOutcomesTest` |
| recovery seeds that repeat any task | A task's log went back with its own actor. A repeat was **confirmed, and applied twice** at the actors that survived. | For 15 minutes after a restore, [a task that may be a repeat is in doubt](tasks.md#a-log-that-a-restore-took-away). | `ForgottenTaskTest` |
| recovery seeds 295, 458 and 684, with that mended | An actor in no backup started afresh in its first era if a leaving heir passed it on, or if a move asked for it first. Its tasks **ran twice**. | It enters the latest era however it is created. | `ForgottenTaskTest` |
| recovery seed 10217 | A task that had waited through a restore for its last update was confirmed, although its first had been undone. | Its callers are told what a repeat would be. | `RestoredOutcomesTest` |
| recovery seed 2 | An actor **forked** when a former cluster's backup, which the new cluster had gone without, was used after a later loss. | That backup is refused. | `OneLifeTest` |
| reading the restore | After two losses, both heirs **created an actor** that had passed through both regions and was in no backup. | The second heir is left a pointer too. | `OneLifeTest` |
| the same | Of two restores into one heir, the first could end while the second still installed actors. | Only the latest attempt can install or end. | `OneLifeTest`, which shows the ending and not a fork |
| the same | Of two backups the **older won**, if its machine's clock was ahead. | The actor's version decides. | `OneLifeTest` |
| recovery seed 214 | A backup of all regions **left out two of three**, of which the host that it asked had not heard. | It asks the directory. | `OneLifeTest` |
| recovery seed 1618 | An actor that was on its way out of a lost region was refused for good, if the heir had heard where to. | An heir with no stored record follows the trail from its start. | `OneLifeTest` |
| reviewing the restore | An actor **forked**. A restore had asked a shard to put it back, and the shard was still loading its record when a second restore, into another heir, surveyed the shard and found nothing. Both put it back. | Whether the attempt is still the latest is asked in the turn that writes. | `OneLifeTest` |
| a region that left and joined again (A11) | A confirmed update was reported **lost**. Its client asked the new region about numbers that only the old one knew. An unanswered attempt could also be run again there. | Calls and tracks name the region's id, and the new region fetches the old one's receipts. | `RejoinTest` |
| the same (A12) | One idempotency key was **applied three times**, and a rejected one was applied. A key that the heir had called lost could be applied too. | The heir and the new region store the keys as their own, and the heir stores a loss that it declares. | `RejoinTest` |
| a busy client that closed (A13) | A lost update's receipt said **confirmed**, because the client's floor had passed it and it had no record. | Confirmations are kept as ranges. A closing client sends no floor. | `ReceiptRecordTest` |
| a crash inside a partition (B5) | A confirmed view fell from 200 to 0 after 200 verdicts. The copy showed a push before it had saved it. | It saves first, and a client remembers the version that it was told. | `MonotonicReadTest` |
| receipts seeds 765, 991 and 1340 | An heir called a confirmed update **lost**. A shard of the leaver had begun its bequest again, and renewed the clock that vouches for the rest, which then expired first. | The clock is sent last, and is dated from before the first piece. | `EstateExpiryTest` |
| receipts seeds 458 and 831 | An update that was lost just after a long lull was left in doubt. Its receipt bore the time before the lull, and the clock had been saved without it. | A shard remembers its long lulls, and does not count them against a receipt. | `ReceiptRecordTest` |
| receipts seed 37 | A keyed update was **applied twice**. A cut link held an attempt for 48 minutes, and delivered it once its outcome had expired. | A connection on which nothing has arrived for four minutes is closed. | `TransportTest` |
| receipts seed 39 | The receipt of a forgotten update was refused as timed out, for as long as anyone asked. | It is `invalid`. | `ReceiptRecordTest` |
| receipts seed 18 | An update lost seconds ago was left in doubt for good, because its client still awaited an older verdict that had expired. | A track says from which number its receipts are younger. | `ReceiptRecordTest` |
| reading the heir's code | An heir dropped the era of the keys that it adopted. If the actor had ever been restored, a repeat of a confirmed update was in doubt, with the advice to submit it under a new key. | The era is kept. | `RestoredOutcomesTest` |
| reading the lulls | A confirmed update was called **lost** once its record had expired. Its first host had answered and died, the next had applied its repeat at an earlier time on the clock, and the receipt then seemed to date from the lull that followed. | A lull counts only for receipts later than any that an earlier epoch can have issued. | `ReceiptRecordTest` |
| asking a region that had left | It called a keyed update **lost** that its heir had applied, or would apply if it were repeated. The heir already had its keys, and never heard of that verdict. | A sealed shard leaves that verdict to the heir. | `RejoinTest` |
| the same, of an heir that was cut off | It called a keyed update lost, not knowing that the name had joined again. The new region gave up waiting for the keys, and **applied** the repeat minutes later. | An heir reads the directory before it gives that verdict. | `RejoinTest` |
| receipts seed 1331 | A client that had waited 44 minutes, through a rejoin, was given its verdict with **a later update's version**. Only the range of confirmed numbers was left. | A range answers only for a verdict that its client has taken. | `InheritedReceiptsTest` |
| [the store's seeds](store-simulator.md) | An operator's word to accept a loss stayed in force for 30 s, so **a second loss in that time was accepted silently**. | The word is spent once the replica has caught up under a leader. | `StoreRegressionTest` |
| the same | A replica that was running, but cut off, when a loss was accepted could win a later term with the log that had been given up. **Writes confirmed since the loss were lost.** | A replica that meets a term from after a loss passes the guard again. | `StoreRegressionTest` |
| the same | Two disks came back from before their group had moved, and called back the node that it had left. With its empty replica they **served the old state**. | A node notes an entry that was committed without it, and who the members were. It tells both to any replica that asks, and takes a replica only for one whose log reaches that entry. The first fix only held out for 30 s. | `StoreRegressionTest` |
| the same | The fix of the mark, below, first **admitted a founder whose log damage had cut back to when it was alone**. A longer log had answered with no list of members, and was taken for one that had left. | The guard waits for that log's members, and weighs damage against the lower mark. | `RejoinGuardTest` |
| the same | A node could not start if its note of where the groups are listed no members for one that it holds. The list came from a leader of the directory that made a plan after its replica had closed, and that plan also told every member to retire. | The node asks the founders, and only a leader makes the plan. | `StoreRegressionTest`, and a check in `DirectoryPlanner` |
| the same | One disk from a region's former life made a sound node refuse its own disk, and advise emptying it. The node went by an old list of members. | Another store must serve, or be on more nodes than this one. | `AdoptionRulesTest` |
| the same | A replica that crashed as it joined a group counted as an emptied member. With one more disk or node lost, the group waited for an operator to accept a loss that had not happened. | A replica that no log names when it is admitted notes that it is a newcomer. | `StoreRegressionTest` |
| the same | A group never restarted if its best log was on a node that had just left it, since no member could reach that log. | The mark is the members' best log. If they never heard of the change, an operator must accept the loss. | `RejoinGuardTest`, `StoreRegressionTest` |
| store seed 6158930 | A node that was stopping had closed one replica, and answered the guard as if it had none, by a plan from before it joined. Another member came back with an old disk just then, and **a confirmed write was lost**. | Only a node with no replica on its disk gives that answer. | `StoreRegressionTest` |
| a review of the guard | A group stopped for good if a member that was being removed had the only copy of the last step of the change, and its vote was needed, as it always is when a lone replica moves. It could not stand, and would not vote for a shorter log. | It votes for any log that has the first step. | `StoreRegressionTest` |
| the same review | The mark was lowered even while the node that was leaving still led, and so could commit an entry that the returning replica had acknowledged and forgotten. And an accepted loss did not count an earlier one that only such a node knew of, so **epochs could have been granted twice**. | The mark stays while its holder leads, and the term moves past the longest log. | `RejoinGuardTest` |
| a review of that vote | A lone replica that was moving voted for its heir's shorter log, and restarted. It applied uncommitted entries, which the heir overwrote, so it halted, and the group could commit nothing. | It gives no such vote. It reopens without the last step, and stands itself. | `StoreRegressionTest` |
| the same | A lone founder that crashed just as group 0 left it never found the group again. | A replica that does not serve still names the members in its log. | `StoreRegressionTest` |
| the same | A replica waited for ever for a member that was declared gone, if its own log had that member only as a former one, or not at all. | Every replica on the node is told. | `StoreRegressionTest` |
| the same | A group's only replica was moved to even out load. If its new home crashed meanwhile, the group needed an operator. | It is not moved for that. | `RegionPlannerTest` |
| the bench, on a machine with other ephemeral ports | It took the ephemeral range to begin at 32,768. An outgoing connection could get a node's port while the node was down, and the failure to start was called `UNSAFE`. | The range is read from the kernel, by the audit too. A run that loses a port is `VOID`. | `PortsTest`, for the range |
| seed 122 | A leave was not done after a minute. The store gave pages of one entry, tasks had left some hundreds of records, and each page cost a trip to the heir. | Short pages are joined before they go to another region, in a leave, a handover or a rejoin. | `RejoinTest` |
| reading the warning about new components | During an upgrade, an old node that made a record anew **lost the component** that the new build had filled. It also dropped one from an update's arguments. | The old build [runs no such update](schemas.md#going-back-and-merely-restarting), which waits for the new one. | `NewComponentTest` |
| reading `Restore` | A new cluster took the backups of two unrelated clusters in one restore. | The backups' region tokens must agree with each other. | `RestoreTest` |
| the same | A restore into a new cluster was cut short, and repeated with a backup of another cluster alone. It was not refused, so the two clusters' actors could be mixed. | Each attempt notes in the topology which cluster it restores, and the next must name the same. | `RestoreTest` |
| reading `TaskLog` | A task had no idempotency key, and its first attempt was held up while its retry ran and its region was lost and restored. The first attempt then **ran the task again**. | An attempt names the latest restore that its caller knew of, and is refused if its actor has had a later one. | `ForgottenTaskTest` |
| reading the generated code | During an upgrade, an old node started a task **without a new component** of its argument, and confirmed it. | It refuses the task, as it does an update. An old caller that passes on a record still sends only the components that it knows, which is [what it means to send](../docs/operating/upgrades.md). | `NewComponentTest` |
| store seed 6156282, on d34b641 | A lone founder came back empty after its group had grown, and both other logs were damaged. It salvaged the group's first entries, which name it alone, and they reached its log just after the guard had checked its disk. JRaft elected it, and **the group forked**. | The disk is checked again just before JRaft starts, when no salvage can be under way. | `StoreRegressionTest` |
| store seed 7068394, on f19276f0 | A group had grown from two members to three. One disk came back old and another damaged, both from before the growth, while the third was down. The old one passed for the sound half of two, and **confirmed entries were lost**, although the damaged one knew that it had held more. | Sound disks that have restarted must be a majority before what damage took is given up. | `RejoinGuardTest` |
| store seed 8071913, on 7a708b64 | Two disks were emptied just after a move, and the loss was accepted. The survivor was admitted, but the member that had left won with a shorter log. The survivor's log was overwritten while its machine kept the entries that were given up, and **the group forked** when it came to lead. | A replica ends its run when a leader has an entry from after a loss in the place of one of its own from before it. The next run sets the disk aside. | `StoreRegressionTest` |
| seed 11022214, on 1a1b2d35 | A key was **called lost, and applied all the same**. Its region left, then so did the heir, and the heir's name joined again. | An heir [leaves that verdict to the sequencer](receipts.md#a-key-that-two-regions-hold). | `RejoinTest` |
| seed 11075949, on 1a1b2d35 | A key that named a region which had only just joined was refused, and its repeat was then rejected as overtaken with no fault. | The host holds such calls in order while it reads the directory. | `UnknownRegionTest` |
| store seed 12100682, on f3236513 | Two replicas were admitted to catch up from a third, whose log was then lost too. When the loss was accepted they took the lower mark of the guard's second verdict, but not its term. So the group went on in its old terms, and **an epoch was granted twice**. | A replica whose later verdict passes a loss reopens, and is admitted anew in the term after it. | `StoreRegressionTest` |
| reading `RejoinGuard` | One old disk, one damaged disk and a lagging third **lost what the third lacked**, since two disks that looked sound were a majority. | Each replica notes what it knows to be committed, and the group [waits if no member has that](replica-guard.md#an-old-disk-beside-a-damaged-one). | `OldDisksTest` |
| review | One old disk, a lagging second, and a third that had lost both copies of its identity **lost what the second lacked**, though the third had only set it aside. | The third [takes its replicas back](identity.md#the-design) once the neighbours have named their store. | `LostIdentityTest` |
| review | Beside an old disk and a laggard, a damaged disk did not know what was **confirmed in its last second**, and that was lost. | Each batch of the log names an entry that is committed. | `OldDisksTest` |
| store seed 14063116, on ae463ec8 | A term's only entry named the members, so no machine was given it and the commit mark left it out. An old disk and a laggard **overwrote that committed entry**. When the newer disk was put back, its replica stopped on an invariant. | The mark also counts entries that name the members, and the snapshot. | `OldDisksTest` |
| store seed 14041129, on ae463ec8 | A log's last entry and its sync mark were both damaged, so what was set aside was named after the entry before. After an accepted loss the replica had that entry again, and **deleted the folder, with the last copy** of the write that was given up. | The name is only a lower bound, so all that was set aside before an accepted loss is kept. | `SetAsideFilesTest` |
| store seed 21047501, on 92cea2f1 | A group moved while one member was cut off. Then one disk was emptied and a third member declared gone. The emptied replica had heard of the move from the newcomer, but each round of questions starts afresh, and the laggard answered first. So the loss was accepted among the old members, and when the one declared gone came back, the newcomer elected it: **the group forked**. | No round goes past a loss until it has heard every node that says it has a replica, and every node that showed a longer log in an earlier round, unless that node is declared gone. | `StoreRegressionTest` |
| review | A commit mark, a sync mark or a set-aside segment that could not be opened **kept a sound replica closed** for good. | Each says nothing, as it does when it is damaged. | `DamagedDiskTest` |
| reading `Admission` | Two disks that were both copies from before a group grew from two members to three **lost all that came since**, while the third was down. | Like a lone disk, they first ask every node onto which the group may have grown. | `OldDisksTest` |
| the audit's `rejoin` scenario, on 7ae3d1bd, 1a1b2d35 and f3236513 | Just after a region joined again, on healthy links, its cold copies **showed the empty actor**, without what the earlier region had confirmed. They gave up on the sequencer after 900 ms, and first contact took longer. | A copy that never had a prefix [waits through first contact](sequencing.md#a-late-first-answer-is-not-an-outage), unless a link is found down. | `FirstContactTest` |
| the audit's `secure` and `combined` scenarios, on ae463ec8 | A node that returned to a region that was cut off **refused actors that the region had never seen** for 2 to 4 s, against promise 5. It began the wait for first contact anew. | A host [takes from its neighbours](sequencing.md#a-late-first-answer-is-not-an-outage) how long the region has served. | `ReturningHostTest` |
| review | While a sequencer's store was away, a failover made the surviving hosts **refuse tentative calls for 10 s** to actors that the region had never seen, against promise 5. The wait for first contact began again with each epoch. | The wait is counted from the host's first shard (`ServingTime`). | `ColdFailoverTest` |
| seed 10012608, the one failure in 100,000 on 7ae3d1bd | A host was isolated while a shard left it and came back. It saw the shard as still its own, could not reach the store, and on its peers' word answered from the old epoch: a confirmed view at version 84 after the region had given 94. | An assignment says since when each shard has had its owner, and a host reopens a shard whose epoch is older. Our first mend, to doubt every shard after any gap in the numbers, missed some cases and refused warm copies that had never moved. | `MissedAssignmentsTest` |
| reading the first mend of seed 10012608 | A coordinator without its store took itself to be in touch when it heard followers who knew of its replacement, or the half of an even split that it was in. It and its followers **showed views from epochs that had ended**. | Over half of the region must be heard, knowing no later assignment. A coordinator asks a follower that knows one for it. | `FailoverTest`, `MissedAssignmentsTest` |
| reading the same | A host that was letting go of a shard, and had no store, still **accepted an update** that had waited a second for the journal. Its successor could be serving by then, without that update. | An epoch that is ending answers only after a commit. | `MissedAssignmentsTest` |
| the audit's `disks` scenario | A node whose two identity files were both damaged exited, and its region waited for it after the next restart. | It [sets its replicas aside](identity.md#the-design) and starts as an empty disk, and no store is founded over them. | `LostIdentityTest`, `FoundingIT` |
| reading the status | It advised accepting a loss while a salvage was making progress, and when no copy was left to go on from. | It says to wait until the best log has stopped growing, and to restore a backup if there is none. | `StoreRegressionTest`, `RejoinGuardTest` |
| recovery seed 14076795, on ae463ec8 | Not Tern but the scenario. It asked a region to leave, named it as heir 200 ms later while it was still active, and counted the restore's correct refusal as a failure that nothing had caused. Two backups had just been refused, also correctly, so the repeats ran out. | That refusal is not counted if the scenario asked for the leave and the directory shows it. If nobody asked, it now fails the seed at once. The limit on repeats and what each seed deals are unchanged. | the seed |
| seed 14002497, on ae463ec8 | The simulator was wrong, and blamed a healthy node for not answering a read that never reached it. Once told to lose what cuts stop, a connection that still held older messages also lost those sent just after the cut had healed. | A message sent over a healed link queues behind those that are held. | `SimNetworkTest` |
| reading `InheritedReceipts` | A region that had joined again **called a key lost that its heir had applied**, and a key that was sent to both was **applied twice**. | [The sequencer decides](receipts.md#a-key-that-two-regions-hold) the keys of heirs and namesakes. | `RejoinTest` |
| review | A keyed update without arguments that was conditional on version 2⁶³ − 1 passed for a withdrawal. At an heir it was called lost, and not rejected for its version. | A caller's condition is never that number. | `RejoinTest` |
| seed 14027051, on ae463ec8 | An heir **had no verdict for a confirmed update**. The leaver had bequeathed everything when a shard's next owner moved verdicts from a header to the archive. It bequeathed the shorter header, and the region was deleted before the pages followed. A late page from the first owner could likewise make a declined update seem lost. | Once its journal has drained, a sealed copy moves nothing to the archive, so any mixture of bequests is whole. | `RepeatedBequestTest` for the late page; only that seed for the deletion |
| seed 15004306, on a build before 37cae350 | A region of one node **refused tentative calls for 3 s** while healthy, against promise 5. Fences that it had given up on landed late and deposed it four times. It backed off as if from a rival, and with no coordinator it was out of touch. | A coordinator that has seen no sign of another process [stands again at once](membership.md#electing-without-duels). | `LoneNodeTest` |
| case C4 | **An actor's exception left no trace**: no log line, no metric, and a `status` that said all was well. The caller got its text. | [It is logged, counted and shown](visible-bugs.md), and the caller gets a reference. | `VisibleBugIT` |
| case C3 | A `join()` in a task compiled, and **hung the test kit**, as did any spin. | [The compiler refuses it, and the test kit fails with the stack](visible-bugs.md). | `BlockingCheckTest`, `BuggyActorTest` |
| an attack on a secured cluster (C7) | A signed token with a hugely negative `exp` **was accepted**: in milliseconds it wrapped around into the future. A huge `nbf` wrapped into the past. | `exp`, `nbf` and `iat` are judged as written, and must lie between 1970 and 9999. | `SecurityIT` |
| the same (C6) | The rules did not cover a move, so a player **dragged a match to another region** with a query. | A move needs `@move` from a rule, on every port. | `SecurityIT` |
| review | `/readyz` answered 200 while the region's store was gone. On a node that hosts nothing, it did so when no host was left. | It [asks the store](readiness.md), and notices the silence of the hosts. | `ReadinessIT`, `TernNodeTest` |
| review | An overloaded loop refused a hot actor's neighbours along with it. | [Light calls are spared](overload.md#whom-to-shed). | `SheddingTest`, `AdmissionQueueTest` |
| reading `OutgoingLetters` | A letter or reminder with no fallback **vanished** if its update had a bug, as if its receiver had declined it. | Its sender keeps it as a [dead letter](effects.md#dead-letters-stay-with-their-sender), for an operator to retry or drop. | `DeadLetterTest`, `DeadLettersIT` |
| reading `LiveState`, for stopped runs | A stop would have been taken for an exception: a sequencer would reject innocent updates after a stopped decoding, and a copy would run a poisoned update in every rebase. | A stop [spoils the running state](stopped-runs.md), and only the owner or the sequencer rejects. | `StoppedRunTest` |
| C5, in review | **A stranger with no token starved a secured region** from 200 pipelining connections a node. So did a flood of `/readyz`, and one real player. | [Limits by connection, address and subject](fair-shares.md) come before handshakes and signatures. | `RateLimitsIT`, `RateTableTest` |
| an actor that exhausts the heap (C2) | One call that asked for a huge array, or one reminder that filled the heap, **ended node after node**, since each new owner ran it again. | [The run is stopped](heap.md), undone and rejected. The JVM no longer exits on every `OutOfMemoryError`; the node does if no run is to blame. | `HeapIT` |
| the review of C2 | An honest run that made garbage of large arrays **was stopped for memory**, and so rejected. | [The heap's growth must outlast a collection](heap.md#what-was-tried-and-failed). | `FullHeapTest` |
| the review of C2 | In an embedded node, a run that met a full heap ended in a bare error, which was **taken for a bug that every host would meet**. | It is stopped, like any run whose fate depends on its host. | `FullHeapTest` |
| C1, C2 | Code that was stopped could be called again without end, and **stalled its loop each time**, on every node that took the shard. | The caller, or failing that the method, is [quarantined](quarantine.md) in the region's store. | `QuarantineTest`, `QuarantineIT` |
| reading `RunningTasks` | A repeat of a task that had been confirmed, or was half done, was told that it **was not run** once its caller was quarantined. | The ban is tested after the task's log is read. | `QuarantineTest` |
| reading `CallerNames` | A watch was known by the hash code of its arguments, so poison made to match it got **an honest question banned** for all its watchers. | It is known by a digest. | `CallerNamesTest` |
| reading `Market.audit` | Its order to retry dead letters woke every trader, so a sender that Tern had forgotten passed: `letter-mark-left-at-handover` failed 0 seeds of 400. | Only listed senders get the order. It now fails 14. | that planted bug |
| reading `ActorEffects` | A player who named receivers in no region filled a hub with dead letters, and **all its sending updates were refused** until an operator came. | Dead letters take the room of their own method first. That method is still closed. | `DeadLetterTest` |
| reading `Turns` | A hub that relayed one player's poison **was banned itself**, his reminders on 16 actors banned a method for the type, and his dead letters closed a hub's method to everybody. | A letter [remembers its player](quarantine.md#letters-and-reminders), who is banned or refused first. | `QuarantineTest` |
| case C1 | A letter, reminder or journaled update that spun or blocked **hung every node** that its shard moved to, and again after a restart. | [A watchdog stops the run](runaway-code.md), and names the actor. | `RunawayCodeIT`, `WatchdogTest` |
| case C3 | A `join()` in any step of a task **held its loop for ever**. | The same. | `RunawayCodeIT` |
| C1, by audit | A burst of runaway runs took 400 ms each, **stalled a loop for over 4 s**, and left calls unanswered. | After a stop, [its like is stopped far sooner](runaway-code.md#bursts). | `StopBurstIT`, `RunLimitsTest` |
| reading `RaftRpcServer` | A newer disk was put back after a loss that nobody had noticed. It **skipped the leader's entries**, or never caught up, and said nothing. | A replica whose leader contradicts what it has applied is [kept whole and copied afresh](replica-guard.md#a-newer-disk-after-a-loss-that-nobody-noticed). | `SetAsideFilesTest` |
| reading `UnidentifiedReplicas` | A disk that lost its identity took nothing back if only its directory was marked and another replica lay beside that, so an old disk and a laggard could go on without it. | It takes the directory's replica back alone. | `LostIdentityTest` |
| reading `LogRecovery` | A log whose last batch and sync mark were both damaged was cut off as torn. | What follows the sound entries counts as damage if the mark is damaged, and is set aside. | `SegmentLogTest` |
| store seed 17333657, on 59c08414 | A damaged sync mark beside a sound log was left in place, and only overwritten without a sync. A later power cut brought it back, so a sound log was reported as damaged. With a second replica damaged, **the group waited for an operator**, though nothing was lost. | A start that finds the mark damaged removes it durably. | `SegmentLogTest` |
| a review of stopped runs | After two stops in rebases, a tentative view **dropped an update that it had shown**, and which the sequencer then confirmed. | The old view serves on until the prefix covers that update. | `StoppedRunTest` |
| a review of promise 3 | After three updates of a method were stopped in rebases, a ban kept **its innocent updates out of the tentative view** too. | That kind of ban is gone. | `StoppedRunTest` |
| a review of the heap | An `OutOfMemoryError` just outside the guard, or wrapped by a future, was taken for the actor's bug, so **a sound update or task could be rejected for good**. A node also ended without naming a run that it had stopped for memory. | [The error is never an ordinary verdict](heap.md), and such a run is condemned first. | `WrappedMemoryErrorTest`, `TaskReplayTest`, `FullHeapTest` |
| reading `RaftRpcClient` | One lost append, or one lost answer, **stalled a follower's feed for 15 s** while its heartbeats succeeded. | After each heartbeat the follower names the oldest append that it has yet to answer. | `ReplicaTest` |
| a kill after loading, on separate machines | The log was dropped under a slow follower, which then refused a heartbeat. JRaft threw, and sent it no more, so it was **never given its snapshot**. The next kill stopped the region until that node was back. | [The refusal starts no probe](returning-nodes.md), and any answer counts as a sign of life. | `RaftRpcClientTest`, which covers the rule and does not bring about the race |
| a rolling restart, on separate machines | A node stopped while the one before it was still catching up, so **its group had no majority** and calls failed. A stop also waited up to 15 s for a paced snapshot. | [A stopping node stays until it can be spared](returning-nodes.md), and hurries the snapshot. | `SafeToStopCheckTest` |
| a timeline of a failover | A new coordinator placed its predecessor's shards by their number, and so **gave them all to the host of a hot actor**. A node that had just returned inherited everything too. | [Hosts tell it their loads, and heirs share equally](failover-waits.md). | `BalanceTest` |
| seed 17129529, on 59c08414 | The checker was wrong. The simulator's stalls add up on a connection, and one client's held its calls **until 8 s after the storm**. `CutOffRegionServes` took the region for healthy after 4 s. | The network records each stall inside a region, and a call that begins there during one is not judged by this check. No time is added for recovery. | `InvariantTest` |
| a run of 36 minutes with 100,000 keys a shard | Ten minutes of expired idempotency keys were deleted in one, and nearly every call was late for 100 s. | [A sweep is spread over nine minutes](key-sweeps.md). | none: it is a matter of speed |

## Known, and not fixed

The open bugs are in [their list](bugs/README.md), and [the known issues](../README.md#known-issues) have a line for each. These have no id of their own there.
They cost time, or need an operator's word to lose anything.

- Actor code that stays in native code other than a socket's [cannot be stopped](runaway-code.md). It costs a node, and may cost two.
- A letter whose receiver stays out of reach is retried for ever, and keeps its sender awake. It cannot be rejected, for an earlier attempt may have got through.
- **The advice to accept a loss can still come too early:** when an emptied founder's neighbours both have logs that break off within the entries of its days alone. Nothing is lost or deleted
  unless an operator follows it. A node's hint that two members came back empty also names the command when no copy is left.
- **A second fault soon after a node's return may cost more than it did.** A busy shard now stays with its heir, so losing that heir can leave 400 shards to a node that is
  seconds old. On one saturated machine such a fault failed 12,094 calls, against at most 41 before ([the runs](failover-waits.md)). With CPU to spare, [a later run](warm-takeover.md) of such faults failed 30. The head start that the next coordinator has since been given has no test.
