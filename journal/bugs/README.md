# The bugs, worst first

These are the bugs that were known in `675720e5` or `77c1a9ed`, and those that were found while they were being mended. [Earlier ones](../bugs.md) are in one table.
Each page says how its bug showed, its cause, its fix and its test. [The open ones](#the-open-ones) come first,
and [the waits and refusals](../cost-of-safety.md) say what the fixes cost.

Of 842 bugs, 706 are fixed, 16 are stated limits, 87 are partly fixed and 33 are open.
A bug counts as partly fixed if its page admits that any of it is left, other than a limit that the manual states. The list is not complete: each area that was read closely gave more.

A test class in the last column has a case that is marked `@ExpectedToFail` with the bug's id. `./tern bugs ID` runs [a script](../../tests/bugs/README.md) on real processes.
The figures and causes on the page of an untried bug are from `675720e5`, unless it was found later. Its fix is only a lead.

## The open ones

Each of these is open, or fixed only in part. Its page says what is left.

### Lost data and wrong answers

- In a restore from two saves of stopped disks, a dead tail can still win if the earlier is of PostgreSQL or of backup format 7. [O11603](O11603-an-unconfirmed-tail-beats-the-last-backup.md)
- One piece of blocking work can be told another's result, if the two differ only where Tern does not look, or a build puts other work in the very same place. [A10601](A10601-work-hears-anothers-result.md)
- A confirmed view goes back if no node that is left knew of it, and the sequencer is out of reach, or is late and has lost its host too. [N9](N9-a-confirmed-view-goes-back.md)
- An HTTP update that is sent again takes a later place if neither its copy's successor nor its sequencer has its note. [N10](N10-a-resent-update-takes-a-later-place.md)
- After `tern restore-actor` of one of a `SeasonBoard`'s actors, its quick ranks are off until its next count. [O12703](O12703-a-board-misses-that-one-partition-was-put-back.md)
- After a whole restore, the repeat of a numbered update that an erased shared actor had applied is rejected. [O12704](O12704-an-erased-actors-update-passed-for-lost.md)
- Store nodes that retired before disk format 8 are told who replaced them only if they were founders. [KN10](KN10-unreleased-group-moves-forked-a-shard.md)
- A field that was added before disk format 5 follows a change of its initial value, if the build that comes with the upgrade to format 9 makes it, or the value is large. [D113](D113-a-new-initial-value-changed-stored-actors.md)

### Security

- An unsecured cluster trusts whoever reaches it, and a node's key cannot be revoked singly. [KN11](KN11-in-an-unsecured-cluster-anyone-who-reaches-terns.md), [KN12](KN12-a-stolen-node-key-reads-and-changes-everything.md)
- A player who can make a game's code spin or leak can hold up others. [E90](E90-a-burst-of-leaking-letters-ends-every-node.md), [E32](E32-a-ban-for-memory-sets-sound-letters-aside.md), [E11](E11-a-cut-limit-bans-honest-players.md), [E36](E36-a-banned-player-keeps-causing-stops.md), [E12](E12-a-ban-throws-away-accepted-work.md), [E22](E22-stops-that-earn-no-ban.md), [E35](E35-many-poisoned-backlogs-fill-a-loop.md)
- Players within their rates can use up a shared actor's accounts, or fill disks. [M5](M5-players-use-up-accounts.md), [G6](G6-unraised-floor.md), [KN14](KN14-a-player-within-his-rate-can-fill-disks.md)
- A flood makes bystanders late, or can use up the file descriptors. [X4](X4-large-updates-end-nodes.md), [KN13](KN13-a-flood-makes-bystanders-up-to-4-s.md), [X15](X15-connections-fail-replicas.md)
- A forged receipt, or a task of disk format 4, leaves 130 bytes for good. [G40](G40-an-awaited-outcome-stays-for-good.md)

### Crashes and hangs

- A large commit to a frozen PostgreSQL primary blocks its node's commits, even after a failover. [C11102](C11102-a-large-commit-to-a-frozen-primary-blocks-a-node.md)
- While each commit of PostgreSQL takes over 1.5 s, no update gets a verdict. [C11104](C11104-commits-of-over-1500-ms-never-end.md)
- `tern check` passes a build that lacks a service's provider, and the upgrade leaves a node down. [K10705](K10705-the-check-passes-a-build-that-lacks-a-service.md)
- A task is listed as stuck if its work captures a changing text that is made anew for each turn of a loop, or after two kinds of harmless edit. [E11503](E11503-a-changed-value-strands-a-task.md), [E11504](E11504-a-harmless-deploy-strands-a-task.md)
- A dropped constant can still strand a task, which is then listed. [K10703](K10703-a-dropped-constant-strands-calls.md)
- On 500 machines of one core, the peak overloads the nodes that all others connect to, and after a power cut no region confirmed for three minutes. [K9601](K9601-a-storm-of-dials-kept-a-region-out-of-service.md)
- Going back a build can freeze an actor whose new field shares a collection. [U2008](U2008-going-back-froze-actors.md)
- With one node down, the other two wait for it after a second power loss, if both restart together, or if both restart on disks that were full. [KN15](KN15-with-a-zone-down-a-second-machine-that.md), [S3101](S3101-two-full-disks-mended-in-turn-wait-for-the-absent.md)
- Blocking work that fills the heap between waits, or on its own threads, ends node after node. Work that fills it quickly can end one now and then. [E221](E221-a-tasks-work-ended-node-after-node.md)
- A leak into a static field, or on the game's own thread, ends nodes. [E24](E24-a-static-leak-names-nobody.md), [E91](E91-leaks-on-several-nodes-at-once.md), [E10](E10-a-logged-memory-error-ends-nodes.md), [E15](E15-a-stop-skips-finally.md)
- A long wait for a file, or for a monitor in a library, ends a node. [E23](E23-synchronized-ends-a-node.md), [T1](T1-a-blocked-letter-ends-every-node.md)
- Blocking work of several kinds that spins inside the JDK can hold up all its node's other such work. [E5](E5-blocking-work-that-spins.md)
- A slow load or static initializer costs its loop its shards. [E17](E17-a-slow-load-stalls-a-region.md), [E14](E14-a-stop-breaks-a-class.md), [E51](E51-a-wait-for-an-initializer-was-stopped.md), [L24](L24-an-update-of-seconds-is-never-decided.md)
- An overloaded socket host's heap grows by about 30 MB a minute. [S880](S880-timers-keep-ended-epochs.md), [KN17](KN17-under-a-hot-actors-socket-players-a-starved.md)
- While a region is away, and until it is restored, the others' disks fill with keys. [L23](L23-keys-pile-up-while-a-region-is-away.md)
- Updates that wait at a ban, or for room for their letters, can hold up other large ones. Those that wait for an upgrade hold up a leave. [L40](L40-waiting-queues-stop-all-shared-actors.md), [K47](K47-an-unknown-type-blocks-a-leave.md)
- Letters and trades wait without end for a region that is out of reach. [E19](E19-waiting-letters-close-their-sender.md), [KN18](KN18-a-letter-whose-receiver-stays-out-of-reach.md)
- Large handovers that end together can overflow one commit, and their shard is loaded again. One that fails on such data of an earlier build is not healed. [M3](M3-trim-too-large.md)
- Overload can make each node of a region fail one probe. [K49](K49-ready-with-hung-disks.md)
- A slow fence can power off a new region of the same name. [X220](X220-an-overtaken-lose-powered-off-the-namesake.md)
- The name of each actor whose letters wait stays in memory, and a damaged row fails its shard in a restore. [X1001](X1001-trouble-that-is-still-unbounded.md)

### Refused, late or doubtful answers

- After a cut, no verdict leaves a home with a `@Survives` method until its standby has what is still alive of the cut's log. [X10404](X10404-verdicts-stand-still-after-a-cut-has-healed.md)
- A copy that crashes as a cut begins, on a slow store or with a very large view, can refuse all tentative calls. [X11704](X11704-a-restart-in-a-cut-leaves-no-tentative-view.md)
- Once a presence gains an `@Added` parameter, every watch of it ends as invalid. [K10709](K10709-an-added-parameter-ends-every-presence.md)
- With PostgreSQL's disk full, `/readyz` says 200 and sound hosts are blamed. [C11103](C11103-a-full-database-passes-for-sound.md)
- A silent player's leave can be late when his shard moves. [C9401](C9401-players-left-late-among-half-a-million.md)
- While a region of three is away, new names stop if one of the directory's four other members is down too. A one-region cluster's directory is not rebuilt in place. [More](../directory-members.md)
- The full evening peak has never met its deadlines, and other aims of speed are missed. [KN19](KN19-the-target-load-has-never-met-its-deadlines.md), [KN29](KN29-after-a-failover-with-17-million-actors-on.md), [KN34](KN34-stated-aims-are-missed-2-times-the-last.md)
- In a build with a `@Survives` method, a region whose standby and spare are both away, or both lack disk, sends nothing abroad, and confirms nothing after its own restart. [T9001](T9001-verdicts-stop-while-standby-and-spare-lack-disk.md)
- A few tentative reads were refused as a store stalled soon after a node's return. [P-22](P-22-reads-are-refused-as-a-store-stalls-after-a-restart.md)
- A first read of a shared actor can be refused beside a link that flaps. [P-21](P-21-a-first-read-is-refused-beside-a-flapping-link.md)
- A few calls fail when 21 of a region's 24 starved nodes are drained together. [T9401](T9401-failures-that-were-not-mended.md)
- A lookup in an index of a million entries is twenty times slower than in one of a thousand. [More](../game-parts.md)
- Shipping to a standby does not take turns on its link, so over a thin one calls can wait behind it. [More](../link-flow.md)
- While standbys are behind, moves, tasks and verdicts abroad wait for up to 30 s. In a short peak, about 50 calls then fail, and some wait for 6 s. [T2002](T2002-calls-fail-in-the-peaks-faults.md)
- With standbys, a task of three steps between regions over 200 ms apart can end in doubt with no fault. [P-17](P-17-standbys-make-a-task-run-out-of-time.md)
- Replicas stay on a slow machine, so two slow members slow their group. [More](../slow-machines.md)
- No node has held 100,000 sockets. [More](../full-gateways.md)
- A node that is short of CPU answers later than 2 s. [L9](L9-late-answers-at-a-restart-and-in-a-flood.md), [KN30](KN30-the-audits-secure-failed-over-1-of-one.md)
- A call can fail in a rolling upgrade. [KN20](KN20-a-call-fails-in-a-rolling-upgrade.md), [P-13](P-13-a-task-is-in-doubt-as-a-node-stops.md)
- A hot actor's backlog can stall, or have tentative updates refused. [KN21](KN21-with-750000-updates-a-second-22-million-queued.md), [KN22](KN22-tentative-updates-are-refused-when-a-region-outruns.md), [KN27](KN27-after-a-partition-the-first-verdict-waits-06.md)
- A region that restarts waits for absent regions, or for its witnesses. [KN23](KN23-a-region-that-restarts-while-another-is-out.md), [S221](S221-an-idle-host-learns-late-of-a-cold-start.md), [S131](S131-witnesses-that-share-no-node.md)
- A tentative update that was answered while the store was late is rejected as lost after a power cut. [KN24](KN24-a-tentative-update-is-rejected-as-lost-after.md)
- A client that was away for 20 minutes may never hear a verdict. [M20](M20-a-long-absence-loses-the-verdict.md)
- After a failover in a partition, actors whose unsaved views were too large to mirror refuse calls. [M2101](M2101-a-large-copy-refuses-all-through-a-partition.md)
- A region whose lease has run out can be backed up only once it is stopped. [O2004](O2004-a-region-without-its-lease-cannot-be-backed-up.md)
- A region without its store, or most of its nodes, refuses some tentative calls. [M11](M11-no-store-no-cold-copies.md), [M74](M74-a-stand-in-refuses-a-recent-client.md), [M171](M171-two-nodes-and-no-store.md), [M10](M10-two-hosts-serve-one-copy.md)
- In a cut, one unsavable or spinning update keeps others out. [M34](M34-unsavable-update-keeps-others-out.md), [KN25](KN25-in-a-cut-off-region-a-sound-update.md)
- A leaving region refuses some tentative calls. [M12](M12-a-leaving-region-refuses-updates.md)
- Tentative calls can be late after a crash, a move or a cut, or on slow disks. [M80](M80-a-late-shard-and-a-late-sequencer.md), [L61](L61-a-tentative-answer-waits-for-a-slow-disk.md), [L62](L62-each-copy-waits-after-a-move.md), [KN26](KN26-for-some-7-s-after-a-cut-with.md)
- A task is in doubt if another region asks for its actor. [P-11](P-11-a-move-runs-out-of-time-behind-tasks.md)
- Calls end in doubt after most of a region's clocks have gone back. [KN28](KN28-calls-end-in-doubt-after-most-of-a.md)
- A promoted region can be declared lost only while its holder is stopped. [R1001](R1001-a-promoted-region-cannot-be-lost-alone.md)
- A small standby can keep a large one from the only disks that can hold it. [N17](N17-standbys-were-placed-by-count.md)
- Shards may never settle on machines that are starved in spells. [N15](N15-shards-never-settle.md)
- A promotion may take over 60 s if the standby was far behind. [KN32](KN32-a-promotion-can-be-slow.md)
- Traffic does not go round a link that is only slow or lossy. [KN33](KN33-no-detour-round-a-slow-link.md)
- `tern check` and a node do not make the same checks of a build. [U17](U17-libraries-load-differently.md), [D160](D160-a-drop-after-going-back-spared-the-wrong-build.md), [D21](D21-old-build-with-the-same-schema.md), [U60](U60-an-old-build-in-an-up-to-date-region.md)
- A letter or update that a release before `77c1a9ed` stored without a field is not run. [K11](K11-old-caller-erased-a-component.md)
- Some rejections and record constructors are very slow, and some sound states are called unsavable. [U1](U1-rejected-update-kept-its-change.md), [D220](D220-a-library-record-cost-a-load-for-each-update.md), [D121](D121-records-that-loading-makes-again-were-rejected.md)
- `tern up --postgres` was once not ready on a busy machine. One cause is mended, and may not have been that one. [KN39](KN39-tern-up-postgres-is-sometimes-not-ready-on.md)

### Gaps in the checks

- `./tern promises` breaks two lines of service, and leaves 46 unexercised. [KN37](KN37-the-check-of-the-promises-is-not-clean.md), [KN42](KN42-the-check-of-the-promises-leaves-37-lines.md)
- Neither `./tern mutate` nor `./tern audit` has passed whole. [T4](T4-planted-bugs-that-nothing-catches.md), [T5](T5-the-audit-passes-broken-promises.md)
- A few checks are looser than they were, or their failures were never traced. [WC1](WC1-checks-that-were-loosened.md), [more](../replaced-tests.md#checks-that-are-looser-than-they-were)
- No seed reaches a real standby's filling, a dozing host or detours. [KN43](KN43-no-seed-reaches-ticks-events-presence-or-a.md)
- Some failures were seen once, and never explained. [KN40](KN40-seen-once-and-never-explained-a-nodes-port.md), [T2001](T2001-tests-that-failed-in-an-overloaded-run.md), [T1001](T1001-two-tests-failed-once-on-saturated-cores.md)

## What is next

[The status](../status.md) has the work in hand. The losses and wrong answers come first. Then, in this order:

1. **Worse than in `77c1a9ed`:** P-19, T2002 and P-17, which came with standbys as the default, and the rest of M2101. Since the last change for T2002, two of three peaks had about 20 more refusals, which is untraced.
2. **Nodes that end, and hangs:** an attempt at the rest of E221 failed. E91, T1, E23, L23, E19, KN18 and S3101 have had none. S880 and KN17 have not been run since [the host's budget](../memory-budget.md).
3. **Refusals:** M12, M11, M74, M34, O2004, R1001 and KN20. No code has been tried for what is left of them.
4. **Tests that have failed now and then:** `SocketTest` (L9), `DirectoryIT` (T1001), and the quick audit and `EmptyDisksIT` (T2001). Then what is left of the loosened checks (WC1).

### Not tried

These are suspicions from reading, or places where nobody has looked.

- An erased actor's half-done task may be torn by a restore, as in B8001, and not be listed.
- A restore of an older backup, within minutes of two rewinds, lowers the floor, so that a follower from a saved number hears nothing.
- Graceful restarts repeated blocking work in 4 of 180 tasks, and promotions in 1. It was probably under way. E8009's stale run may act after a refund.
- `SimDirectory` numbers cold starts from 1 in every cluster. That seems to be why a third whole restore in a row forked an actor in the simulator: with distinct ids four held, and real ids are random.
- `tern check --url` of a build that removes a task asks for a path that `77c1a9ed` lacks.
- A folder that once had format 3, and is copied without its times, may have keyed calls in doubt for 15 minutes.
- A new `tern upgrade` was once refused by a starved cluster of `77c1a9ed`, with "No node has said what was deployed".
- No verdict may come at all while syncs take 1.5 s. Contested moves may starve an actor's calls.
- A store-only holder has no host to report a promoted guest's stuck run.
- A wiped founder whose fellow founders were all replaced, or that of a promoted guest.
- 2,000 large senders on a node of 256 MiB drained at only 35 letters a second.
- Any restore makes `restore-actor` refuse every trader of an earlier backup.
- Two presence leases of the last release with equal arguments become one, so `left` may run once for two `joined`.
- A checkout's `./tern node` also hosts the sample, so `tern upgrade` then refuses a build that lacks it.
- With two regions, a `@Survives` call is refused with "see 'tern status'", which exits with 0.
- Exports beside promotions; a failover of PostgreSQL; going back a build under load; Spring Boot; the console; whether hosts doze; any run of over 37 minutes.

### Not run

- The whole audit and the whole of `./tern mutate`, on any code since `77c1a9ed`.
- The scripts of the 90 bugs that were found in `77c1a9ed` last ran on `79881dd9`, with their controls left out. None showed its bug. Those that promote a region, and those of K901 and X909, were given the options, rules and names that CHANGELOG.md now asks for, which nobody else has checked. R908's and E911's could not tell.
- These fixes were only read by someone else, and not attacked on real processes: R901, R904, R906, R908 to R911, R1101 to R1105, O904, O906, O912 to O914, O1002, O1006, D906 to D909, D911, C901, V1002, X901, X903, X906, M902, M903, A902, C1005, K901, K904, KN20, M121, U909, U2012, E905, E1109, V2001 to V2003, WD4, WD8, WD11, WD12, KN7, O2002, O2003, X902, X905, A903 and K221. The standbys' succession had one run.
- Nobody but their authors has tried these: U910, A904 to A906, C906, E1105, E1106, E1108, O910, O2001, O2004 to O2007, W901, standbys that come on in an upgrade, and every fix of a bug whose number is 2101 or more.
- These later fixes were at most read by someone else: KN16, W60, U2003, E5, E912, E300, WD7, X9, C2104, C3001 to C3005, D2, W9, L63, U19, T1001 and P-18, as were U222, R912, M3, O3003 and D160. KN16, W60, U2003, E5 and E912 have not run on real nodes.
- Nobody but their authors has read the fixes of O3008 and S3102. Those of O4004, O4103, O4202, C4201, C4202 and M3's guard were at most read by someone else. O8's, O4004's and P-20's have not run on real nodes.
- The tests of C3001 to C3005, W9, D160, O3006, E3101 to E3103 and R3101 were not seen to fail without their fixes. The scripts of C3002, O3005 and O3006 were not run again.
- Several later scripts can no longer tell, since Tern now refuses or waits where it answered wrongly: those of U2001, U2003, U2006, V2004 and O4001.
- Many new tests were not seen to fail without their fixes: those of restores and erasures, `EarlierBuildTest`, `FollowIT`, `SocketPulseTest`, and most of the clients'.
- No test opens a presence lease of disk format 6. `TernCallsFailing` and `TernCertificateExpiring` have not been evaluated by Prometheus.
- The half-length peak has not run with standbys off; only a smaller one has. The figures in `docs/results.md` are without standbys. The bench's players do not ping as often as the clients now do.
- 20,000 seeds have not been run on one commit. On earlier code, `--kind standbys --seed 358470403496` failed as T702 did, and was not traced.
- No whole run of the tests has used the runner's present sizes.
- `OwnedActor` still has two jobs: an actor's state, and its queue of calls. `ShardMeta` is over 550 lines too, and holds several kinds of a shard's own rows. Neither has been split.
- The tests of C4006, KN39 and O4202 were not seen to fail without their fixes. C3004 and E3104 are told on other bugs' pages.
- One promise gained an exception: a restore drops even keyed calls' results if their sequencer owed over 32 MiB (O4004). Such a restore could fail before.
- Many pages give no cost for their fix. Only [the sum](../cost-of-format-7.md) was measured.
- Two promises are narrower than they were: a locked trader can hold up its shard's feed (D903), and there is no way back across a dropped field (U2001).
- These open bugs have no case that is expected to fail. KN11, KN12, KN14, KN32 and KN33 say why on their pages. M5 and D160 did not show in a test. P-19, KN19 to KN21, KN26, KN29, KN30, KN34, KN39, X4, X15, KN13, S880 and KN17 need real cores or heaps. Nor have the gaps in the checks one.

## 1. Lost data and wrong answers from one mistake or one fault

| id | what happens | state | case, if it is open |
| --- | --- | --- | --- |
| [U1](U1-rejected-update-kept-its-change.md) | An update that rejected by `orElseThrow` kept its change. Its fix brought [D20](D20-one-string-slowed-a-whole-view.md) and [D22](D22-rejections-of-a-large-actor-are-late.md). | **partly fixed** | |
| [D4](D4-letters-of-one-run-and-state-of-another.md) | After an undo, an update's letters were of its first run and its state of its second. | fixed | |
| [S1](S1-seed-of-another-region.md) | One address of another region in `store.seeds` made a region delete all its replicas. | fixed | |
| [S2](S2-inherited-move.md) | One emptied disk lost a confirmed entry, if a new leader had inherited a move. | fixed | |
| [D2](D2-actors-drew-the-same-numbers.md) | Updates of different actors drew the very same random numbers. | fixed | |
| [D1](D1-old-node-writes-into-a-new-schema.md) | A node wrote into the PostgreSQL schema that had replaced its own. | fixed | |
| [O2](O2-a-leave-strands-tasks.md) | A leave or a move left tasks half done for good. | fixed | |
| [O120](O120-a-survivors-actor-was-created-afresh.md) | After a leaver's heir was lost and restored, actors of a surviving region were created afresh, and their state deleted. | fixed | |
| [U2](U2-restore-from-a-backup-without-the-region.md) | A restore from a backup that lacked the lost region gave all its actors up. | fixed | |
| [O1](O1-letters-of-a-fresh-name-were-dropped.md) | After a restore into a new cluster, the letters of a name that the backup lacked were dropped. | fixed | |
| [U4](U4-old-disk-and-old-jar.md) | A node that came back with an old disk and an old jar, or a region that was cut off through two releases, confirmed updates that were then dropped. | fixed | |
| [U60](U60-an-old-build-in-an-up-to-date-region.md) | An old build served in a cut-off region that was recorded as up to date, and its updates were dropped. | **partly fixed** | |
| [U6](U6-a-new-build-merged-a-set.md) | A change that the schema check admitted merged the elements of a set. | fixed | |
| [U9](U9-half-an-emoji-was-stored-as-a-question-mark.md) | A string that ended in half an emoji was stored with a `?` in its place. | fixed | |
| [W7](W7-half-an-emoji-in-a-key.md) | Half an emoji in a key named another actor or another call. | fixed | |
| [W1](W1-body-that-is-not-utf8.md) | A body that was not UTF-8 was confirmed with other text. | fixed | |
| [D5](D5-inherited-hooks-never-ran.md) | An actor that extended another inherited its fields, but its hooks never ran. | fixed | |
| [U8](U8-a-newer-library-changed-stored-values.md) | A newer library changed what a stored constant meant, and its new fields were not saved. | fixed | |
| [U3](U3-old-handover-stood-in-for-an-actor.md) | A backup that was called whole held an old handover in place of an actor. | fixed | |
| [U120](U120-a-backup-lacked-actors-bound-for-a-leaver.md) | A backup that was called whole lacked actors whose handover was addressed to a region that had left. | fixed | |
| [U121](U121-a-restore-from-before-a-drop-gave-zeros.md) | A restore from a backup that was older than a moved and dropped field gave zeros, and said nothing. | fixed | |
| [U163](U163-an-old-backup-passed-for-whole.md) | A backup of format 2 was restored without a word, though it can lose or double letters. | a stated limit | |
| [U161](U161-a-restore-from-before-a-dropped-constant.md) | A restore from before a constant was dropped stranded the actors that held it. | fixed | |
| [U160](U160-a-namesakes-backup-stood-for-a-lost-region.md) | A restore gave up a region's actors, if its name had joined again and been backed up before they were put back. | fixed | |
| [O160](O160-a-restore-chose-a-history-that-was-given-up.md) | After an accepted loss, a restore preferred an older backup, and dropped what had been confirmed since. | fixed | |
| [S14](S14-failed-fsync.md) | Entries whose fsync had failed counted as durable a second later. | fixed | |
| [D3](D3-connections-followed-a-lowered-synchronous-commit.md) | Open connections followed PostgreSQL when its `synchronous_commit` was lowered. | fixed | |
| [S12](S12-founder-on-a-vanished-folder.md) | A founder whose folder vanished under it took the empty folder for its first disk. | fixed | |
| [S13](S13-error-in-an-entry.md) | An `Error` in the middle of an entry let half a batch be stored for good. | fixed | |
| [S10](S10-accepted-loss-before-salvage.md) | `accept-loss` gave up entries that the survivor could have salvaged. | fixed | |
| [M2](M2-view-leaves-out-updates.md) | While a spilled journal drained, the view left out updates from the middle of its queue. | fixed | |
| [M8](M8-one-key-through-two-regions.md) | One idempotency key was applied twice if it was sent through two regions. | fixed | |
| [W2](W2-one-key-split-between-doors.md) | One idempotency key was two, over HTTP and over a socket. | fixed | |
| [W100](W100-a-json-caller-erased-an-optional-component.md) | An old JSON caller erased a record's new optional component, and was confirmed. | fixed | |
| [W101](W101-a-nullable-list-was-erased.md) | An old caller's letter or task erased a new component that was a `@Nullable` collection. | fixed | |
| [W103](W103-a-letter-erased-a-false.md) | An old caller's letter erased a new component that held `false`, `0` or something empty. | fixed | |
| [W160](W160-an-old-caller-erased-a-false-in-a-map.md) | An old caller erased a false or a zero in a map. | fixed | |
| [W102](W102-an-old-page-repeated-an-update.md) | Once a query had become an update, an old page applied one call twice, or was told that an applied one was refused. | fixed | |
| [W3](W3-query-threw-on-an-older-view.md) | A query that threw was answered from a view older than its caller had seen. | fixed | |
| [M160](M160-a-tentative-version-was-forgotten.md) | A client's confirmed view went back behind the version that a tentative answer had told it. | fixed | |
| [W6](W6-key-of-another-method.md) | A key that was used again for another method was sometimes confirmed, and nothing ran. | fixed | |
| [E6](E6-a-long-cut-pays-twice.md) | A task that was retried all through a long cut paid twice, or could not be finished. | fixed | |
| [E7](E7-a-ban-rejects-a-half-done-task.md) | A ban, or a host that lacked a new type, had a half-done task rejected for good. | fixed | |
| [E110](E110-a-retry-heard-another-failure.md) | A task's retry was told another exception than its blocking work had thrown, and was confirmed with a wrong result. | fixed | |
| [E130](E130-a-constant-exception-was-copied.md) | After E110's fix, a task did not know a constant exception of its blocking work, and was confirmed with a wrong result. | fixed | |
| [E161](E161-a-refilled-constant-was-copied.md) | A constant exception with a new stack trace was copied, and its task was confirmed with a wrong result. | fixed | |
| [E160](E160-a-task-refunded-an-applied-update.md) | A task took a confirmation without a result for a failure, and refunded an applied update. | fixed | |
| [E111](E111-a-later-task-cut-off-a-slow-one.md) | A slow task with no key was cut off half-way by its caller's next. | fixed | |
| [E112](E112-a-half-done-task-was-invalid.md) | A half-done task was answered *invalid* if an update had taken its key. | fixed | |
| [E150](E150-a-task-with-a-large-result-was-invalid.md) | A task whose result was too large was answered *invalid*, though its updates stood. | fixed | |
| [E120](E120-a-task-that-read-much-stayed-half-done.md) | A task that read over 8 MiB between two updates could not be finished by a retry. | fixed | |
| [E8](E8-a-cancelled-reminder-fires.md) | A cancelled reminder fired. | fixed | |
| [E9](E9-a-deletion-is-forgotten.md) | A deletion that fell due during a ban was forgotten. | fixed | |
| [X10](X10-a-player-uses-up-a-tasks-key.md) | A player could use up a task's idempotency key, and skip its charge. | fixed | |
| [X60](X60-a-player-skips-a-tasks-charge.md) | A player could have a task run without one of its updates, and so skip its charge. | fixed | |
| [U5](U5-typescript-client-changed-region.md) | The TypeScript client changed region by itself, and an update was applied twice. | fixed | |
| [U151](U151-a-client-changed-its-subject.md) | A client that was given a token of another subject called an applied update lost, or had one applied twice. | fixed | |
| [W5](W5-java-client-changed-region.md) | A Java client moved to the region of a stray seed. | fixed | |
| [W11](W11-patient-client-applied-twice.md) | A patient client retried an update after its outcome was forgotten. | fixed | |
| [U12](U12-arguments-sent-as-they-were-later.md) | The TypeScript client sent its arguments as they were later. | fixed | |
| [U152](U152-tern-call-changed-text.md) | `tern call` changed keys and arguments that were not ASCII, or began with `@`. | fixed | |
| [U13](U13-refused-of-an-applied-update.md) | A client said `Refused` of an update that was applied. | fixed | |
| [U150](U150-invalid-of-an-applied-update.md) | Both clients said `Invalid` of an applied update if its repeat met an expired token. | fixed | |
| [U14](U14-query-became-an-update.md) | Once a query had become an update, old Java clients were confirmed an old answer. | fixed | |
| [W8](W8-voucher-paid-twice.md) | The sample paid a voucher twice, and lost a closed account's share. | a stated limit | |
| [D200](D200-a-library-map-was-saved-empty.md) | A library's map was confirmed, and came back empty. | fixed | |
| [D201](D201-an-object-held-twice-came-back-as-two.md) | An object that was held twice came back as two. | fixed | |
| [D202](D202-a-collection-differed-until-it-was-loaded.md) | A collection behaved in one way until it was loaded, and in another afterwards. | fixed | |
| [E180](E180-a-task-refunded-what-it-could-not-read.md) | A task took a result that it could not decode for a failure, and refunded an applied update. | a stated limit | |
| [D700](D700-an-unmigrated-actor-lost-its-value.md) | An actor that had missed a migration lost its value. | fixed | |

## 2. One player, or an ordinary partition, takes a region down

| id | what happens | state | case, if it is open |
| --- | --- | --- | --- |
| [X1](X1-long-key-stops-commits.md) | One Track with a key of 70 KB stopped a host's commits until it was restarted. | fixed | |
| [G2](G2-moves-overflow-the-stack.md) | A player's 2,000 moves killed the loop of every node, and the processes lived on. | fixed | |
| [X13](X13-tracks-pin-copies.md) | Tracks kept copies awake outside every budget, until the node ended. | fixed | |
| [X8](X8-tracks-flood-verdicts.md) | 7 KB of Tracks ended a node. | fixed | |
| [X3](X3-past-the-rate-limit.md) | A player got past `subject_calls` in three ways. | fixed | |
| [X20](X20-endless-requests.md) | A stranger could have a node read any number of bytes, uncharged. | fixed | |
| [X7](X7-ended-watches-fill-the-heap.md) | A watch that had ended kept its arguments, uncounted. | fixed | |
| [L1](L1-long-journal-never-loads.md) | After a failover, a copy with a second of work in its journal never loaded, and took its region down. | fixed | |
| [L11](L11-one-batch-stops-the-sequencer.md) | One costly batch made each host of the sequencer lose its shards, for ever. | fixed | |
| [L2](L2-rebase-holds-the-loop.md) | The rebase of a rejected backlog held the loop for seconds. | fixed | |
| [E1](E1-a-backlog-of-letters-stalls-the-region.md) | A backlog of sound letters stalled every node of a region. | fixed | |
| [E4](E4-a-spin-in-a-stint-was-never-stopped.md) | An update that spun in a stint was never stopped, and its actor confirmed nothing more. | fixed | |
| [M3](M3-trim-too-large.md) | After a long partition, one save deleted too many batches, and the shard failed in every epoch. | **partly fixed** | |
| [L3](L3-view-fills-the-heap.md) | A cut-off copy filled the heap, and then that of each node which inherited it. Its fix brought [M34](M34-unsavable-update-keeps-others-out.md). | fixed | |
| [M4](M4-many-copies-fill-the-heap.md) | A cut-off region kept every updated copy in memory, until its nodes died. | fixed | |
| [M30](M30-accepted-without-a-subscription.md) | In a crowded host, a cold copy accepted an update after it had given up its subscription, and never took the verdict. | fixed | |
| [M31](M31-dormant-copy-ignores-the-heir.md) | A dormant copy ignored a sequencer that had moved to a region within reach. | fixed | |
| [L4](L4-backlogs-grew-on-healthy-links.md) | Nothing slowed the regions to what the sequencer could order. | fixed | |
| [S3](S3-long-backlog-after-a-power-cut.md) | After a power cut, a group never served again if both followers were over 252 MiB behind. | fixed | |

## 3. Lost data and wrong answers that take several faults, or a larger fix

| id | what happens | state | case, if it is open |
| --- | --- | --- | --- |
| [S7](S7-old-disk-beside-a-bad-one.md) | An old disk beside an empty, damaged or old one lost in silence what the laggard lacked. | fixed | |
| [G160](G160-the-directory-went-back-in-silence.md) | With several regions, an old disk beside a bad one took the directory back in silence, and actors lived twice. | fixed | |
| [S6](S6-gone-beside-an-old-disk.md) | Declaring a node gone could put a single-instance actor in two regions. | fixed | |
| [S5](S5-old-disks-and-a-move.md) | Disks from before a move went on without the node that the group moved to, and deleted its replica. | fixed | |
| [S20](S20-sighting-beyond-every-log.md) | A group went on without an entry that one of its members knew to be committed. | fixed | |
| [S120](S120-a-forgotten-name-was-granted-again.md) | After an accepted loss, a region that joined created a second instance of actors that had lost nothing. | fixed | |
| [S121](S121-letters-after-an-accepted-loss-were-dropped.md) | After an accepted loss, the letters of new confirmed updates were dropped in silence. | fixed | |
| [S122](S122-a-task-ran-again-after-an-accepted-loss.md) | After an accepted loss, the repeat of a task updated an intact actor twice. | fixed | |
| [S150](S150-an-awaited-task-ran-again-after-a-loss.md) | After an accepted loss, a task that another awaited ran again, and paid twice. | fixed | |
| [S181](S181-a-letter-gets-a-second-turn-after-a-loss.md) | After an accepted loss, a reminder or letter got a second turn at an actor that lost nothing. | a stated limit | |
| [S123](S123-a-loss-was-accepted-beside-a-leaver.md) | A loss was accepted while the only other region was leaving, and actors forked. | fixed | |
| [K7](K7-disks-that-go-back-together.md) | A store whose disks all went back together served old state as confirmed. With one region it still does, if all its hosts restart on old disks too. | fixed | |
| [K8](K8-postgres-goes-back.md) | A PostgreSQL database that went back in time was not noticed. | fixed | |
| [S130](S130-a-lone-node-spoke-for-the-database.md) | One node of three counted as most, and a late standby went unnoticed. | fixed | |
| [S131](S131-witnesses-that-share-no-node.md) | With more than three nodes, or new ones, a late standby went unnoticed while all that saved a mark were away. | **partly fixed** | |
| [S164](S164-witnesses-that-were-struck-off-return.md) | Witnesses that `tern vouch` had struck off can return beside an older standby, and confirm old state. | fixed | |
| [S132](S132-a-host-that-slept-read-an-old-database.md) | A host that had been paused confirmed old reads from a late standby. | fixed | |
| [S160](S160-an-emptied-witness-counted.md) | A witness with an empty disk counted towards most, and a late standby went unnoticed. | fixed | |
| [S161](S161-a-read-did-not-ask-the-witnesses.md) | A host that was away for a second, or slept with two others, confirmed old reads from a late standby. | fixed | |
| [S162](S162-a-contradicted-commit-was-confirmed.md) | A host confirmed a commit that a late standby lacked, though its witnesses had contradicted it. | fixed | |
| [S40](S40-an-epoch-granted-again.md) | A running host took an epoch again from a store that had gone back, and served its old state. | fixed | |
| [S41](S41-one-answer-vouched-for-every-shard.md) | After a restart, one shard's answer vouched for all, and an actor lived twice. | fixed | |
| [S42](S42-an-old-store-calls-an-update-lost.md) | A region that had restarted on an old store called a confirmed update lost. | fixed | |
| [S43](S43-the-witness-is-not-heard.md) | A store that went back while its witness was not heard served, and an actor lived twice. | fixed | |
| [S71](S71-a-host-dropped-for-a-moment.md) | A host that was dropped for a moment vouched for a store that had gone back. | fixed | |
| [S110](S110-most-hosts-without-the-store.md) | Hosts that had been cut off together from the store vouched for it. | fixed | |
| [S111](S111-new-witnesses-vouched-for-the-old.md) | Hosts that took the witnesses' places vouched for what only those had known. | fixed | |
| [S72](S72-two-sleepers-vouched-for-each-other.md) | Two hosts that had slept through a handover vouched for each other. | fixed | |
| [S81](S81-a-sleeper-called-the-wrong-roll.md) | A host that woke to a new assignment called the roll of the wrong nodes. | fixed | |
| [S4](S4-two-nodes-at-one-address.md) | A node that was replaced at its address while it still ran made two majorities. | fixed | |
| [S50](S50-a-late-acknowledgement-under-a-new-number.md) | A replaced node's late acknowledgement was counted under its new number. | fixed | |
| [S8](S8-a-newer-disk-is-put-back.md) | A newer disk that was put back after an unnoticed loss was overwritten, or served another history. | fixed | |
| [O42](O42-a-disk-of-a-later-term-takes-the-group-back.md) | A disk of another history won the election, and two sound replicas were kept aside. | fixed | |
| [S9](S9-the-third-disk-is-useless.md) | With several regions, two lost disks made the sound third one useless. | fixed | |
| [O40](O40-a-stopped-backup-dropped-the-newer-disk.md) | A backup of stopped disks dropped the newer disk for old ones of a later term, and ended early if every log was damaged at one entry. After a crash it still ends early if no table has that entry. | fixed | |
| [U7](U7-letter-between-two-reads-of-a-backup.md) | A letter that was delivered between two reads of a backup was lost by a restore. | fixed | |
| [D21](D21-old-build-with-the-same-schema.md) | An old build served on if the release that moved its value changed no schema. | **partly fixed** | |
| [U42](U42-old-code-built-again-passed-for-new.md) | Old code that was built again served in place of the release that had moved its value. | fixed | |
| [M9](M9-outcomes-expire-in-a-partition.md) | Outcomes expired during a partition, so a key was applied twice, or an update got no verdict. | fixed | |
| [L20](L20-an-applied-key-was-called-lost.md) | A key that another region had applied was called lost after an outage. | fixed | |
| [O4](O4-a-move-makes-an-update-look-young.md) | A move made a task's unanswered update look young, so it was applied twice. See also [E31](E31-an-outage-makes-an-update-look-young.md). | fixed | |
| [E33](E33-a-nested-task-runs-again-at-the-heir.md) | A nested task that ran on during a leave went another way at the heir. | fixed | |
| [U41](U41-a-held-letter-came-after-later-ones.md) | A letter that a ban had held was applied after later ones. | fixed | |
| [G10](G10-outcomes-of-a-moving-actor-never-expire.md) | Outcomes never expired while their actor kept moving. | fixed | |
| [O3](O3-a-leavers-actor-started-afresh-in-its-old-era.md) | An actor that a lost heir had created for a leaver started afresh in its old era. | fixed | |
| [O6](O6-two-heirs-created-one-actor.md) | After two losses in a row, an old hint made both heirs create the same actor. | fixed | |
| [O7](O7-word-of-a-lost-leaver.md) | The word of a leaver that had since been lost made a second actor. | fixed | |
| [O5](O5-a-leavers-old-outcome-replaces-a-newer-one.md) | A leaving region's old outcome replaced a newer one at its heir. | fixed | |
| [M10](M10-two-hosts-serve-one-copy.md) | Two hosts of one region served the same copy. | **partly fixed** | |
| [M50](M50-a-successor-misjudges-the-last-lease.md) | A new coordinator gave away shards whose last owner still had its lease. | fixed | |
| [M52](M52-a-node-returns-to-a-replaced-coordinator.md) | A replaced coordinator got its lease back from a node that missed the new assignment. | fixed | |
| [M53](M53-a-restarted-node-backs-a-replaced-coordinator.md) | A restarted node gave a replaced coordinator its lease back. | fixed | |
| [M14](M14-old-view-called-current.md) | A copy showed an older prefix than before, or a long outdated one, and called it current. | fixed | |
| [M40](M40-a-moved-sequencer-ends-staleness.md) | A copy that had been cut off called itself current on hearing that its sequencer had moved. | fixed | |
| [M51](M51-a-late-state-is-called-current.md) | A stand-in called a state current that had been seconds on its way. | fixed | |
| [L64](L64-a-held-answer-vouches-for-an-outage.md) | After a failover at the start of a cut, a copy that had missed updates called itself current. | fixed | |
| [W21](W21-older-view-after-a-latest-query-threw.md) | After a `latest` query threw, its caller was shown an older view. | fixed | |
| [M32](M32-view-skips-what-its-host-cannot-run.md) | A view left out the tentative updates that its host could not run. | fixed | |
| [M70](M70-a-stand-in-shows-an-overtaken-update.md) | A stand-in showed an update behind a later one of its client. Its fix brought [M74](M74-a-stand-in-refuses-a-recent-client.md). | fixed | |
| [M82](M82-a-view-goes-back-on-a-slow-store.md) | After a failover onto a slow store, a view went back though its sequencer was well. | fixed | |
| [M83](M83-a-stand-ins-view-goes-back.md) | A state that only a stand-in had shown was taken back by a failover. | fixed | |
| [M84](M84-last-updates-move-a-bequeathed-verdict.md) | A leaving region's last updates could have its heir call a decided update lost. | fixed | |
| [W60](W60-a-tasks-version-is-not-remembered.md) | After a task of a shared actor, its caller was shown an older view. | fixed | |
| [G60](G60-old-disks-run-a-second-directory.md) | Old disks of the founding region ran a second directory, which gave away other regions' names. | fixed | |
| [G61](G61-a-second-directory-runs-on.md) | A second directory on old disks ran on, stopped the true one, and could grant a name twice. | fixed | |
| [G110](G110-names-of-a-second-directory-were-granted-again.md) | After a second directory had given way, its actors lived twice. | fixed | |
| [G150](G150-a-second-directory-was-never-told.md) | A second directory that shared no member with the true one never gave way. | fixed | |
| [D23](D23-a-malformed-call-took-an-update-out-of-a-view.md) | A malformed call took an unsavable update out of a view, and the update was then confirmed. | fixed | |
| [U19](U19-a-query-changed-the-state.md) | A query's change to the state was saved, or made regions differ at one version. | fixed | |
| [U40](U40-a-collection-that-changes-when-read.md) | A proved query changed a collection that changes when it is read. | fixed | |
| [U122](U122-a-stored-predicate-passed-the-proof.md) | A proved query changed the state through a stored `Predicate` or `Consumer`. | fixed | |
| [U162](U162-a-proved-query-called-an-imported-method.md) | A proved query changed the state through a static import. | fixed | |
| [D6](D6-loading-changed-a-record.md) | A record whose constructor changed its components was changed again by every load. | fixed | |
| [W10](W10-a-watch-shows-a-lost-value.md) | After an accepted loss, a watch went on showing the lost value. | fixed | |
| [E14](E14-a-stop-breaks-a-class.md) | A stop in a static initializer had sound calls rejected until a restart. | **partly fixed** | |
| [K11](K11-old-caller-erased-a-component.md) | An old caller that passed a record back erased its new component. | **partly fixed** | |
| [K16](K16-a-held-attempt-is-applied-again.md) | An attempt that was held up for over 20 minutes was applied again. | a stated limit | |
| [W20](W20-timely-repeat-sent-too-late.md) | A key that was repeated in time was sent too late, and applied twice. | fixed | |
| [E31](E31-an-outage-makes-an-update-look-young.md) | After its region was long down, a task repeated an update that its receiver had forgotten. | fixed | |
| [E30](E30-an-unheard-update-strands-its-task.md) | A task whose update may have been applied unheard could not be finished after 16 minutes. | fixed | |
| [U70](U70-a-late-attempt-follows-a-release.md) | An attempt that came just after a task had let go of its key was applied again. | fixed | |
| [U72](U72-a-closed-copy-took-a-tasks-update.md) | A task's update that a leaving region took in its last seconds could be applied twice. | fixed | |
| [K10](K10-a-lost-region-goes-on-confirming.md) | A region that was declared lost, but was only cut off, went on confirming. | fixed | |
| [G9](G9-an-unmodifiable-map-lost-its-order.md) | An unmodifiable view of an ordered map arrived in another order. | fixed | |
| [W9](W9-values-changed-on-the-way.md) | Some values changed between the TypeScript client and an actor. | fixed | |
| [W4](W4-socket-ignored-min-version.md) | A WebSocket took `minVersion`, and ignored it. | fixed | |
| [W25](W25-overlapping-repeat-refused.md) | A repeat that overlapped its first call was `Refused`, though that call was in doubt. | fixed | |
| [W22](W22-watch-given-a-value-that-was-not-read.md) | A TypeScript watch was given `undefined` for a value that its node could not read. | fixed | |
| [W23](W23-null-key-shown-as-a-word.md) | A null key of a map was shown as the key `"null"`. | fixed | |
| [D7](D7-a-class-that-became-a-record-lost-a-value.md) | Turning a class into a record zeroed a field that was added to it earlier. | fixed | |
| [D110](D110-a-record-became-a-class.md) | A build that made a record a class, or a list a deque, changed or stranded stored values. | fixed | |
| [D111](D111-an-accessor-changed-what-was-saved.md) | A record whose accessor clamps a component was saved with another value. | fixed | |
| [D163](D163-a-final-field-of-a-library-stopped-sorting.md) | A sorted map in a final field that was inherited, or a library's, stopped sorting. | fixed | |
| [D112](D112-a-sorted-map-stopped-sorting.md) | A sorted map or set that was declared as a plain one stopped sorting once it was loaded. | fixed | |
| [D113](D113-a-new-initial-value-changed-stored-actors.md) | A new initial value of an added field changed the actors that were stored without it. | **partly fixed** | |
| [D162](D162-nullable-changed-an-added-component.md) | A build that only added or removed `@Nullable` changed the actors that were stored without that component. | fixed | |
| [D120](D120-an-initial-value-hid-the-build-before-a-drop.md) | A changed initial value hid which build came before a drop, and a confirmed update was lost. | fixed | |
| [D122](D122-a-build-that-moves-a-value-has-an-earlier-schema.md) | If the build that moves a value has an earlier schema, the wrong build outlasts the drop. | fixed | |
| [D161](D161-old-code-was-admitted-after-an-upgrade-of-tern.md) | After an upgrade of Tern, code from before a drop was admitted again, and what it confirmed was lost. | fixed | |
| [D160](D160-a-drop-after-going-back-spared-the-wrong-build.md) | After going back, a drop spared the wrong build, and what that confirmed was lost. | **partly fixed** | |
| [D8](D8-a-new-field-took-a-dropped-ones-value.md) | A new field whose id equalled that of a dropped field took over its value. | fixed | |
| [D222](D222-new-tasks-were-not-recorded-after-an-upgrade.md) | After an upgrade of Tern, a new task was not recorded, so its parameter could grow. | fixed | |
| [K221](K221-an-outvoted-clock-came-back.md) | An outvoted clock was believed once a node had been down for ten minutes. | fixed | |
| [K222](K222-an-undated-request-outlived-a-pause.md) | A request with no date was applied after it had lain in a paused node. | fixed | |
| [K224](K224-a-late-restore-dropped-keyed-updates.md) | A late restore dropped the keyed updates of a lost region's journal. | fixed | |
| [U220](U220-a-restore-skipped-batches-that-found-no-room.md) | A restore skipped the batches that found no room. | fixed | |
| [U221](U221-a-slow-journal-was-given-up-in-silence.md) | A slow journal was given up in silence. | fixed | |
| [U223](U223-actors-of-two-moments-were-taken-to-go-back-together.md) | Actors of two moments were taken to go back together. | fixed | |
| [U224](U224-a-restored-dead-letter-passed-for-unapplied.md) | A restored dead letter passed for unapplied. | fixed | |
| [U226](U226-a-restored-letters-fallback-was-sent-again.md) | A restored letter's fallback was sent again. | fixed | |
| [G221](G221-a-sighting-waited-a-round-to-be-saved.md) | A sighting waited a whole round to be saved, so a snapshot of 3 s ago passed for sound. | fixed | |
| [G220](G220-a-lost-regions-names-were-granted-before-its-restore.md) | After the directory went back, a lost region's actors were created again before their restore. | fixed | |
| [E220](E220-a-long-cut-strands-a-task-with-no-key.md) | A cut of over 16 minutes left a task with no key half done for good. | fixed | |
| [D430](D430-a-backups-reader-missed-a-trades-part.md) | A backup's reader missed one part of a confirmed trade. | fixed | |
| [M400](M400-a-recovered-update-lacked-its-hold.md) | A task's update was applied twice, after a neighbour had passed it on without its hold. | fixed | |
| [D640](D640-a-restore-tore-trades.md) | The restore of one region left its trades with others half applied. | fixed | |
| [K560](K560-a-numbered-key-changes-its-place.md) | A numbered key that was lost and repeated was applied after later updates. | fixed | |
| [M540](M540-verdicts-pass-each-other.md) | A client heard later verdicts before earlier ones. | fixed | |
| [U690](U690-a-rejection-reordered-an-adapted-cache.md) | A rejected update reordered a cache that an adapter stores. | fixed | |
| [U691](U691-a-query-was-proved-through-an-interface.md) | A query that wrote through an interface's private method was proved only to read. | fixed | |
| [D940](D940-a-backup-dated-ahead-pushes-out-later-ones.md) | A backup that was dated ahead pushed out those that came after it. | fixed | |
| [T900](T900-a-word-revives-a-promoted-site.md) | An operator's word revives a site that has been promoted. | fixed | |

## 4. Other security holes, crashes and hangs

| id | what happens | state | case, if it is open |
| --- | --- | --- | --- |
| [X5](X5-a-player-foretells-a-tasks-dice.md) | A player could foretell a task's random numbers, and others' minted keys. | fixed | |
| [X150](X150-the-java-clients-keys-could-be-foretold.md) | A player could foretell a Java client's minted keys. | fixed | |
| [X160](X160-verdicts-and-an-expired-token.md) | A lapsed token ended the wait for a keyed verdict, and a socket still carried a verdict after its token had expired. | fixed | |
| [S170](S170-a-warning-at-login-stopped-a-region.md) | A warning of PostgreSQL at login stopped its region. | fixed | |
| [S163](S163-a-failed-scan-wedged-a-host.md) | With PostgreSQL, one failed scan as a shard opened stopped its host for good. | fixed | |
| [E170](E170-a-huge-result-of-blocking-work.md) | A huge result of blocking work crashed its shard at every retry, and its task stayed half done. | fixed | |
| [K41](K41-a-player-searches-for-good-draws.md) | A player could search for call ids that made `Context.random()` draw well. | fixed | |
| [X9](X9-null-passed-the-interceptor.md) | A null name passed the sample's interceptor, and spoiled a guild. | fixed | |
| [X2](X2-a-made-up-field-held-up-a-region.md) | One argument with a made-up field held up a region's updates of an actor for ten minutes. | fixed | |
| [X11](X11-receipt-blocks-a-leave.md) | One made-up receipt kept a region from finishing its leave. | fixed | |
| [X4](X4-large-updates-end-nodes.md) | Large updates stalled a region and ended its nodes. | **partly fixed** | |
| [L41](L41-default-loops-do-not-fit-the-heap.md) | A node refused the number of loops that Tern had chosen for it. | fixed | |
| [K70](K70-a-new-node-opens-its-replicas-off-its-loop.md) | A new node opened its replicas off its loop, and never became ready. | fixed | |
| [X6](X6-large-watches-fill-the-heap.md) | A burst of watches with large results ended a node. | fixed | |
| [L30](L30-large-watched-values-keep-small-ones-out.md) | One client's large watched values ended everybody else's watches. | fixed | |
| [M5](M5-players-use-up-accounts.md) | Two players could lock every new Java client out of a shared actor. | **partly fixed** | |
| [X14](X14-tracks-save-whole-headers.md) | Each Track saved a copy's whole header at once. | fixed | |
| [G6](G6-unraised-floor.md) | A client that never raised its floor grew its actor's header without end. | **partly fixed** | |
| [L31](L31-a-tentative-update-stops-its-clients-tasks.md) | In a partition, a tentative update stopped its client's tasks. | fixed | |
| [X22](X22-tasks-carry-an-unraised-floor.md) | A player could still grow a header, through the tasks of a shared actor. | fixed | |
| [E70](E70-a-query-has-postmarks-kept.md) | A query could have records kept. | fixed | |
| [X21](X21-the-sweep-wakes-dormant-copies.md) | The sweep of archives woke dormant copies, whatever memory they needed. | fixed | |
| [E3](E3-slow-calls-stall-the-region.md) | One client stalled a region with calls that keep the run limit. | fixed | |
| [L10](L10-slow-updates-are-never-shed.md) | Updates of 250 ms were never shed, and nobody was served. | fixed | |
| [E12](E12-a-ban-throws-away-accepted-work.md) | A ban threw away work that was already accepted. | **partly fixed** | |
| [E32](E32-a-ban-for-memory-sets-sound-letters-aside.md) | A ban for filling the heap set its player's sound letters aside. | **partly fixed** | |
| [E36](E36-a-banned-player-keeps-causing-stops.md) | A banned player could go on causing stops through new letters. He still can from a cut-off region. | **partly fixed** | `AftermathTest` |
| [E35](E35-many-poisoned-backlogs-fill-a-loop.md) | The poisoned backlogs of many actors filled their sequencers' loop. | **partly fixed** | |
| [E34](E34-a-leak-costs-a-second-node.md) | One player's leaking reminders cost two nodes. | fixed | |
| [E90](E90-a-burst-of-leaking-letters-ends-every-node.md) | One player's burst of leaking letters ended every node, and more after their restart. | **partly fixed** | What is left is [E91](E91-leaks-on-several-nodes-at-once.md). |
| [E91](E91-leaks-on-several-nodes-at-once.md) | Leaking letters that run on several nodes at once end more than one. | **open, tried** | `BannedLettersTest` |
| [E37](E37-a-stop-strands-a-task.md) | One stop left a task part done for good. | fixed | |
| [E11](E11-a-cut-limit-bans-honest-players.md) | Two calls of one player got a method banned for all. A service's slow call can still be rejected in a burst of stops. | **partly fixed** | `QuarantineTest` |
| [E13](E13-one-player-bans-a-method-for-all.md) | One player had a method banned for good through others' calls. | fixed | |
| [E18](E18-dead-letters-close-a-hub.md) | Letters to nowhere closed a hub to everybody. | fixed | |
| [E22](E22-stops-that-earn-no-ban.md) | Stops in watches and interceptors earned no ban. | **partly fixed** | |
| [E5](E5-blocking-work-that-spins.md) | Blocking work that spun stopped all other blocking work on its node, and every busy sequencer. Five runs for each core that spin inside the JDK still hold it up. | **partly fixed** | `BlockingRunTest` |
| [E92](E92-force-breaks-a-shared-list.md) | Blocking work that was stopped left what it shared half changed. | a stated limit | |
| [E52](E52-work-that-gives-way-starves-new-work.md) | On busy cores, blocking work that gave way still starved new work. | fixed | |
| [E10](E10-a-logged-memory-error-ends-nodes.md) | An `OutOfMemoryError` that the game logged ended node after node. | **partly fixed** | |
| [T1](T1-a-blocked-letter-ends-every-node.md) | One letter that waited for a monitor ended every node, and again after a restart. On a machine that stalls it may still reach a second. | **partly fixed** | `StuckLetterTest` |
| [E53](E53-pardons-and-bans-cross.md) | A paused host made a pardoned ban last for ever. | fixed | |
| [E54](E54-a-lost-pardon-leaves-a-ban.md) | A pardon that was lost left sound code banned. | fixed | |
| [E23](E23-synchronized-ends-a-node.md) | A wait to enter `synchronized` ended a node. In code that is not woven it still does. | **partly fixed** | `MonitorWaitTest.elsewhereItIsStoppedTooAndCostsNoNode` |
| [E50](E50-a-check-in-a-handler-overflows-for-ever.md) | Endless recursion in a synchronized method never ended. | fixed | |
| [E17](E17-a-slow-load-stalls-a-region.md) | A slow load held a loop until it lost its shards. A large state that is slow to read still can. | **partly fixed** | `GuardedTypeTest` |
| [E16](E16-a-task-on-another-thread.md) | A task that went on from another thread crashed shards. | fixed | |
| [E15](E15-a-stop-skips-finally.md) | A stop skipped a `finally` block that calls the game's own code. | **partly fixed** | |
| [E21](E21-runs-that-the-watchdog-misses.md) | The watchdog did not see two kinds of run. | fixed | |
| [E51](E51-a-wait-for-an-initializer-was-stopped.md) | A sound run was stopped while another thread initialized a class. | **partly fixed** | |
| [L6](L6-a-stopped-store-fills-the-heaps.md) | A stopped store filled the heaps of every region. | fixed | |
| [L40](L40-waiting-queues-stop-all-shared-actors.md) | Queues that waited for an upgrade stopped every shared actor of their host. They can still hold up large updates. | **partly fixed** | `HostMemoryTest` |
| [L7](L7-idle-large-actors-fill-the-heap.md) | Idle actors of just over 4 MiB took twice the memory that was counted. | fixed | |
| [L8](L8-waking-large-actors-fills-the-heap.md) | Waking many large actors at once ended a node. | fixed | |
| [G7](G7-timed-out-calls-stay-in-memory.md) | Forwarded calls that had timed out stayed in memory while the store was away. | fixed | |
| [L23](L23-keys-pile-up-while-a-region-is-away.md) | Sequencers' keys pile up without bound while a region is away. They also did while one kept restarting. | **partly fixed** | `KeyHorizonTest` |
| [G40](G40-an-awaited-outcome-stays-for-good.md) | An outcome that its task never releases stayed for good. One of a task that began under disk format 4 still does. | **fixed** | |
| [L24](L24-an-update-of-seconds-is-never-decided.md) | An update that took seconds was never decided. | **partly fixed** | |
| [G4](G4-a-node-without-its-store-keeps-shards.md) | A node that started without its store kept its shards. | fixed | |
| [L42](L42-a-node-without-its-store-is-given-shards-again.md) | A node that had started without its store was given shards again and again. | fixed | |
| [S11](S11-reads-of-a-hung-replica.md) | Reads kept going to a replica whose disk hung, while two sound ones were idle. | fixed | |
| [S21](S21-seed-under-another-name.md) | A group that restarted waited for ever for its own members, if `store.seeds` spelled them otherwise. | fixed | |
| [S22](S22-wait-for-a-spare-that-runs.md) | One empty disk beside restarts could leave a group waiting for ever for a spare node that was running. | fixed | |
| [M60](M60-a-group-restarts-with-two-histories.md) | A group that restarted with disks of two histories waited, and gave the wrong reason. | fixed | |
| [O63](O63-a-power-cut-after-an-accepted-loss.md) | A power cut just after an accepted loss left a group waiting for good. | fixed | |
| [O64](O64-a-mended-log-counted-as-another-history.md) | A backup of stopped disks took a log that it had mended for another history, and held the same data twice. | fixed | |
| [S70](S70-a-client-outlives-an-old-store.md) | A Java client never found some shards again after its region's store had been put back. | fixed | |
| [S66](S66-one-loss-was-counted-twice.md) | One accepted loss was counted twice. | fixed | |
| [S85](S85-a-node-that-rejoined-was-taken-for-an-old-disk.md) | A node that had rejoined a group was taken for an old disk, and the group waited. | fixed | |
| [S65](S65-an-unlisted-node-held-up-a-repair.md) | A node that nobody listed kept a dead member from being replaced. | fixed | |
| [S80](S80-a-directory-that-came-home-was-never-trusted.md) | A region whose replica of the directory had moved away was refused new plain names for good. | fixed | |
| [O20](O20-a-slow-backup-never-ended.md) | A backup to a slow disk never ended. | fixed | |
| [U11](U11-java-client-never-answered.md) | The Java client never answered after a null key, or an observer that threw. | fixed | |
| [W12](W12-large-value-kept-client-offline.md) | One large watched value kept the TypeScript client offline for good. | fixed | |
| [W13](W13-one-listeners-error.md) | A Java listener that threw an `Error` silenced the client's other watches. | fixed | |
| [W24](W24-many-escapes-overflowed-the-stack.md) | A result with millions of escapes overflowed the TypeScript client's stack. | fixed | |
| [O8](O8-unsaved-verdicts-crashed-a-shard.md) | A restore left a sequencer's unsaved verdicts in the outbox, and a later leave crashed the shard for ever. | fixed | |
| [D9](D9-large-loads-stop-postgres-reads.md) | On PostgreSQL, a burst of large loads stopped a loop's loads for minutes. | fixed | |
| [U15](U15-region-founded-again-on-its-old-schema.md) | A region that joined again took over its old PostgreSQL schema. | fixed | |
| [X15](X15-connections-fail-replicas.md) | With few file descriptors, a stranger's connections made replicas fail. | **partly fixed** | |
| [X12](X12-observer-reads-an-admins-path.md) | An observer could list the senders of dead letters. | fixed | |
| [X61](X61-a-retired-key-stayed-trusted.md) | A retired token key stayed trusted, if the new file could not be read at first. | fixed | |
| [X62](X62-replacing-the-authority-cut-nodes-off.md) | Replacing the authority as the documents say cut off clients, commands and nodes. | fixed | |
| [X63](X63-tern-certs-destroyed-keys.md) | `tern certs` destroyed keys without a word. | fixed | |
| [G62](G62-a-lost-topology-stops-all-deployments.md) | After an accepted loss that took a topology, no new build could ever start. | fixed | |
| [W61](W61-a-secured-gateway-sent-tasks-abroad.md) | In a secured cluster, a shared actor's task with no key ran in its sequencer's region. | fixed | |
| [E24](E24-a-static-leak-names-nobody.md) | A leak into a static field ended a node, and no log named it. The log now does, and the node still ends. | **partly fixed** | `FullHeapTest` |
| [K47](K47-an-unknown-type-blocks-a-leave.md) | A region could not finish leaving while it stored a type that a build lacked. | **partly fixed** | |
| [O41](O41-a-dead-letter-of-an-unknown-type.md) | A dead letter of a type that the build lacked crashed its shard. | fixed | |
| [X200](X200-a-login-key-made-operators.md) | A login service's key could make an operator. | fixed | |
| [X222](X222-the-example-fence-looked-once.md) | The example fence could exit with 0 while a node ran. | fixed | |
| [X223](X223-a-rotation-listed-a-login-key.md) | A rotation could list a login service's key as an operator's. | fixed | |
| [E222](E222-unfinished-tasks-had-no-bound.md) | A host's unfinished tasks had no bound. | fixed | |
| [E221](E221-a-tasks-work-ended-node-after-node.md) | One task's blocking work ended one node after another. | **partly fixed** | |
| [E300](E300-spinning-work-stalled-its-own-watch.md) | Blocking work that spun could stall the thread that makes it give way. | fixed | |
| [S660](S660-a-relay-request-hung-a-starting-node.md) | A node that was asked to relay while it started never finished starting. | fixed | `OpeningPortsTest` |
| [S692](S692-an-erasure-stalled-after-an-election.md) | An erasure stalled if a new leader cut a replica's log back. | fixed | |
| [S701](S701-a-power-cut-brought-an-erased-log-back.md) | A power cut could bring an erased log file back. | fixed | |
| [S880](S880-timers-keep-ended-epochs.md) | Timers kept ended epochs, and an overloaded host ran out of heap. | **partly fixed** | |

## 5. Other broken promises

| id | what happens | state | case, if it is open |
| --- | --- | --- | --- |
| [M11](M11-no-store-no-cold-copies.md) | A region whose own store was away refused every copy that was not in memory. It still refuses new actors if it cannot tell that they are new. | **partly fixed** | `StandInTest` |
| [M120](M120-large-repeats-got-no-verdict.md) | Repeats of keys with large results got no verdict in another region. | fixed | |
| [M121](M121-a-receipt-after-two-leaves.md) | A receipt was invalid once its region had left and joined twice. | fixed | |
| [M170](M170-a-receipt-at-the-heirs-namesake.md) | A receipt was invalid at its heir, once that had left and joined again. | fixed | |
| [S180](S180-a-gone-member-counts-as-a-loss.md) | A member that was declared gone tied new names to one region, and left tasks in doubt. | fixed | |
| [M73](M73-a-copy-falls-dormant-without-its-store.md) | A copy fell dormant while its store was known to be away, and was then refused. | fixed | |
| [M74](M74-a-stand-in-refuses-a-recent-client.md) | Without its store, a cold copy refused a client that had lately updated it. It still does just after its shard has moved. | **partly fixed** | `StandInTest` |
| [M171](M171-two-nodes-and-no-store.md) | Without its store, a region of two nodes refuses its copies once either has restarted. | **open, not tried** | `RestartWithoutStoreTest` |
| [M38](M38-a-cut-off-region-misses-a-few-calls.md) | A cut-off region failed a few calls that it should have served. | fixed | |
| [S74](S74-a-restart-waits-for-every-region.md) | A region that restarted while any one other was down confirmed nothing. With two or three regions that is a limit. | fixed | |
| [S190](S190-two-nodes-restart-in-turn.md) | While another region was out of reach, a region of two nodes confirmed nothing once they had restarted in turn. | fixed | |
| [S73](S73-a-short-outage-counted-as-a-restart.md) | Two seconds without its own network stopped a region for as long as another was down. | fixed | |
| [M12](M12-a-leaving-region-refuses-updates.md) | A leaving region refused every multi-instance update. In its last seconds they now wait for their verdicts, and a few are refused. | **partly fixed** | `ExceptionsAtCopiesTest` |
| [M13](M13-a-rejoined-region-refuses-updates.md) | A region that had joined again refused updates while its heir was out of reach. | fixed | |
| [M34](M34-unsavable-update-keeps-others-out.md) | In a cut-off region, one update that cannot be saved comes to keep all others out. Half an emoji no longer does. | **partly fixed** | `UnfitViewTest` |
| [P-12](P-12-large-copies-keep-a-small-one-out.md) | In a cut-off region, a few large copies had a small one's updates refused. | fixed | |
| [P-14](P-14-a-read-is-refused-as-a-store-stalls.md) | As a region's store stalled, a tentative read of a seldom used actor was refused. | fixed | |
| [M80](M80-a-late-shard-and-a-late-sequencer.md) | A tentative read timed out in a healthy region, after two waits in a row. It still can at a copy whose earlier host crashed, or left with a state unsaved. | **partly fixed** | `UnsavedViewTest` |
| [M140](M140-a-stand-in-refuses-before-it-asks.md) | As a store stalled, a stand-in refused reads before it had asked the sequencer. | fixed | |
| [M141](M141-a-cold-copy-stays-empty-while-syncs-stall.md) | While a region's disks could not sync, a cold copy showed the empty actor though its sequencer was well. | fixed | |
| [M81](M81-a-late-answer-dates-an-update-too-early.md) | A lost update got no verdict, because its answer had come after a later one's. | fixed | |
| [M35](M35-held-calls-wait-for-the-chores.md) | In a cut-off region with thousands of cold copies, calls ran out of time. | fixed | |
| [M33](M33-mended-view-still-refuses.md) | A view that could be saved again went on refusing updates. | fixed | |
| [L21](L21-the-throttle-refused-regions-that-kept-up.md) | The throttle refused regions that had kept up. | fixed | |
| [L9](L9-late-answers-at-a-restart-and-in-a-flood.md) | Answers take over 2 s at a restarted node, and in a flood. | **partly fixed** | `LateCallsTest`, `./tern bugs L9` |
| [U10](U10-a-slow-name-lookup-stops-a-loop.md) | A slow name lookup stopped a loop for 5 s. | fixed | |
| [P-15](P-15-a-half-closed-client-loses-responses.md) | An HTTP client that shuts down its sending side lost its large responses. | fixed | |
| [D22](D22-rejections-of-a-large-actor-are-late.md) | A flood of rejections at a large shared actor was answered late. | fixed | |
| [U43](U43-a-newer-caller-was-taken-for-an-older.md) | A caller that had dropped a component was rejected as too old. | fixed | |
| [P-11](P-11-a-move-runs-out-of-time-behind-tasks.md) | A task that asked for a move ran out of time if its actor was running other tasks. Another region's move can still cut it short. | **partly fixed** | `ContestedMoveTest` |
| [P-13](P-13-a-task-is-in-doubt-as-a-node-stops.md) | In a rolling upgrade, a task that asked for no move was in doubt as a node stopped. One that needs most of its time still can be. | **partly fixed** | `StoppingHostTest` |
| [L5](L5-a-backlog-filled-the-commit-queue.md) | A draining backlog filled its loop's commit queue, so the home region's other actors failed. | fixed | |
| [L22](L22-a-slow-stint-starved-the-others.md) | One slow actor starved the other stints of its loop. | fixed | |
| [D20](D20-one-string-slowed-a-whole-view.md) | One unsavable update made each later rejection at a copy repeat all before it. | fixed | |
| [M15](M15-a-dead-host-loses-answered-updates.md) | A host's death lost answered updates, though its store was well. | fixed | |
| [L60](L60-a-slow-store-was-taken-for-overload.md) | A sequencer's slow store was taken for overload, and updates were refused. | fixed | |
| [L61](L61-a-tentative-answer-waits-for-a-slow-disk.md) | A tentative answer waited up to a second for a slow disk. It still does where no neighbour can hold it. | **partly fixed** | `ExceptionsAtCopiesTest` |
| [L62](L62-each-copy-waits-after-a-move.md) | After a shard had moved, the first call to each copy waited for another region. At some copies it still does. | **partly fixed** | `StoreAwayTest` |
| [L63](L63-the-hot-lobby-refuses-millions.md) | The hot lobby refused millions of updates that it used to take. | fixed | |
| [M16](M16-a-view-shows-a-rejected-update.md) | A view showed an update as tentative whose caller had been told its verdict. | fixed | |
| [M17](M17-a-stopped-update-is-left-out.md) | An update that was stopped once was accepted, and left out of the view. | fixed | |
| [K18](K18-a-resent-update-changes-its-place.md) | An HTTP update that is lost and sent again changes its place. That is still so if no other host remembers it. | fixed | |
| [M18](M18-backlog-of-letters-was-rejected.md) | Sound updates were rejected because their letters had to wait. | fixed | |
| [M36](M36-one-failing-letter-had-a-backlog-rejected.md) | One failing letter had a partition's backlog rejected. | fixed | |
| [M37](M37-a-backlog-outruns-the-next-delivery.md) | After a partition, a backlog was rejected if its letters were for a receiver that had been failing. | fixed | |
| [M19](M19-a-receipt-goes-back-to-tentative.md) | A receipt said `tentative` after `confirmed`. | fixed | |
| [P-6](P-6-a-replaced-host-says-tentative.md) | A replaced host said `tentative` of a receipt whose verdict its region had given. | fixed | |
| [M20](M20-a-long-absence-loses-the-verdict.md) | A client that was away for 20 minutes never heard its verdict. | **partly fixed** | |
| [M71](M71-a-stopped-decoding-bans-a-query.md) | A stopped decoding was held against a query, and its ban ended a watch. | fixed | |
| [M7](M7-a-watch-falls-silent-after-a-leave.md) | A watch in a region that had left fell silent. | fixed | |
| [E131](E131-a-slow-task-cut-off-its-caller.md) | A task with no key stopped half-way if a task that it called took over 1.5 s. | fixed | |
| [E151](E151-a-failed-http-call-stranded-its-task.md) | A task that caught a failure of an asynchronous client stayed half done. | fixed | |
| [E152](E152-two-caught-failures-stop-a-task.md) | A task that caught two failures side by side stayed in doubt. | fixed | |
| [E153](E153-a-made-up-key-stops-a-task.md) | A task that updated a key of a region which never joined stayed in doubt. | fixed | |
| [E154](E154-a-deleted-actors-task-runs.md) | A task of a deleted actor still ran. | fixed | |
| [E19](E19-waiting-letters-close-their-sender.md) | Letters that must wait close their sender to all other receivers. They still do if they are for many receivers, or multiply. | **partly fixed** | `CloggedSenderTest` |
| [E20](E20-letters-starve-behind-a-cut.md) | A letter to a neighbour did not leave while thousands waited for a cut-off region. | fixed | |
| [E25](E25-a-fast-clock-fires-reminders.md) | A clock that was ahead for a minute fired reminders days early, and those set meanwhile late. | fixed | |
| [E60](E60-a-clock-that-stays-wrong.md) | A clock that stayed wrong moved reminders. | a stated limit | |
| [K170](K170-a-clock-that-keeps-leaping-stops-tentative-updates.md) | A wall clock that leapt ahead several times within two seconds had tentative updates refused. | fixed | |
| [K49](K49-ready-with-hung-disks.md) | `/readyz` passed a node whose store's disks all hung. | **partly fixed** | |
| [M21](M21-staged-pieces-stay-on-disk.md) | The pieces of a staged state stayed on disk after a crash. | fixed | |
| [U16](U16-the-test-kit-misses-randomness.md) | The test kit missed randomness in hooks and letters. | fixed | |
| [U17](U17-libraries-load-differently.md) | Libraries loaded in one way locally, and in another in production. | **partly fixed** | |
| [U123](U123-the-check-missed-a-caught-class.md) | `tern check` missed a missing class that only a `catch`, an `instanceof` or a class literal names. | fixed | |
| [U124](U124-a-stopped-backup-raised-the-format.md) | `tern backup --stopped` marked an older release's folder with the new format, so that release no longer started. | fixed | |
| [U71](U71-a-library-got-the-nodes-resources.md) | An application's own library was given the node's resources. | fixed | |
| [S15](S15-marks-and-a-signal.md) | A failed write of the sync mark went unreported, and a flight recording flooded the log. | fixed | |
| [U18](U18-untrue-statements.md) | Statements in the documents were not true. | fixed | |
| [D121](D121-records-that-loading-makes-again-were-rejected.md) | Actors that hold a record which loading makes again took no more updates. | **partly fixed** | |
| [D204](D204-check-said-that-a-drop-keeps-all.md) | `tern check` said that a build which drops a field keeps all that is stored. | fixed | |
| [X201](X201-all-was-well-without-a-replica.md) | "All is well" was said of a group that lacked a replica. | fixed | |
| [X202](X202-a-projects-libraries-were-left-out.md) | `tern up --app PROJECT` left out the project's libraries. | fixed | |
| [X203](X203-a-counted-catch-got-away.md) | The sample game said that a catch got away, and then counted it. | fixed | |
| [D203](D203-a-later-update-hides-what-cannot-be-saved.md) | An update that leaves what cannot be saved is confirmed if a later one of its batch removes that. | a stated limit | |
| [D220](D220-a-library-record-cost-a-load-for-each-update.md) | A record that copies its list cost its actor a save and a load for every update. | **partly fixed** | |
| [D221](D221-a-class-as-key-cost-a-load-for-each-update.md) | A map whose keys are of a class cost its actor a save and a load for every update. | fixed | |
| [K220](K220-slow-links-set-the-clock-back.md) | Slow links set a region's clock back. | fixed | |
| [K223](K223-a-refused-date-lost-its-place.md) | An update that was refused for its date was applied after a later one. | fixed | |
| [X220](X220-an-overtaken-lose-powered-off-the-namesake.md) | A `tern lose` that another had overtaken powered off the region's namesake. | **partly fixed** | |
| [X221](X221-a-local-cluster-mistook-what-was-lost.md) | A local cluster took a namesake for the lost region, and upgraded the lost one. | fixed | |
| [X224](X224-lose-did-not-wait-for-a-survivor.md) | `tern lose` did not wait for a survivor that was restarting. | fixed | |
| [U225](U225-a-new-clusters-own-disks-were-refused.md) | A new cluster's own disks were refused. | fixed | |
| [U222](U222-a-journal-with-large-results-could-not-be-restored.md) | A journal with large results could not be restored. | fixed | |
| [E223](E223-a-task-that-could-not-end-was-not-listed.md) | A task whose receiver had forgotten its update was not listed. | fixed | |
| [S220](S220-a-new-region-waited-for-an-absent-one.md) | A region of several store groups that joined while another was away refused most of its actors. | fixed | |
| [S222](S222-quick-restarts-beside-a-database.md) | Beside PostgreSQL, quick restarts in turn could make a region wait for an absent one. | fixed | |
| [S221](S221-an-idle-host-learns-late-of-a-cold-start.md) | An idle host learns of a cold start only at its next call, and may then have to wait. | **open, not tried** | `WarmFailoverTest` |
| [M200](M200-a-copy-stayed-without-its-store.md) | A copy went on refusing updates for want of a store that was answering. | fixed | |
| [D370](D370-a-shared-object-with-an-unmodifiable-list.md) | A sound update was rejected if an object that is held twice had an unmodifiable list. | fixed | |
| [K350](K350-ready-with-no-lease.md) | A host with no lease called itself ready for tentative calls. | fixed | |
| [L410](L410-queries-of-an-absent-name-load-the-directory.md) | Every query of an absent name is written to the directory's log. | fixed | |
| [D431](D431-a-wake-up-mark-is-dropped-before-its-header.md) | A coordinator's wake-up mark can be dropped before its header is saved. | fixed | |
| [D432](D432-a-repeating-reminder-waits-out-a-wrong-date.md) | A repeating reminder waits out a date that was wrong. | fixed | |
| [M401](M401-a-stored-view-of-no-journal.md) | A stored view of an empty journal kept its copy from loading. | fixed | |
| [K440](K440-a-returning-node-drops-its-live-neighbours.md) | A node that returns from isolation drops its live neighbours, and tentative updates are lost. | fixed | |
| [M580](M580-heartbeats-queue-behind-tail-fetches.md) | Heartbeats queued behind a message for each shard that opened. | fixed | |
| [P-670](P-670-a-numbered-key-stays-in-doubt-after-a-leave.md) | A numbered key stays in doubt once its region has left. | fixed | |

## 6. Faults of the checks

| id | what happens | state | case, if it is open |
| --- | --- | --- | --- |
| [T2](T2-tests-of-runaway-code-failed-on-busy-cores.md) | `HeapIT` and `RunawayCodeIT` failed when the cores were busy. | fixed | |
| [T3](T3-seeds-missed-a-branch-by-chance.md) | Fixed seeds could miss a rare branch after any change to a protocol, and [the tests of the largest entry](T3-the-largest-entry-failed-on-busy-cores.md) failed on busy cores. | fixed | |
| [P-16](P-16-the-hostile-player-spoke-an-old-format.md) | The check's hostile player spoke an old wire format, so his attacks were not made. | fixed | |
| [T13](T13-no-seed-caught-a-stale-read.md) | After a change of timing, no seed caught the planted read without a fence check. | fixed | |
| [T14](T14-a-test-closed-an-account-in-mid-move.md) | `EffectsIT` sometimes closed an account that a cut had caught in mid-move. | fixed | |
| [T15](T15-two-tests-failed-on-busy-cores.md) | Two tests failed or hung on busy cores. | fixed | |
| [T7](T7-a-full-disk-was-only-slow-at-first.md) | The test of full disks sometimes gave them slow ones first. | fixed | |
| [T11](T11-a-test-damaged-a-snapshot-that-was-being-written.md) | `DiskFaultsIT` looked for a file to damage while a snapshot was still being written. | fixed | |
| [E26](E26-the-audits-bad-code-miscounts.md) | The audit's `bad-code` miscounted, and never ran half of its poisons. The scenario then showed [E34](E34-a-leak-costs-a-second-node.md). It has since passed once. | fixed | |
| [T5](T5-the-audit-passes-broken-promises.md) | The audit passed runs that break promises 2 and 3, and forgot crashes at a restart. | **partly fixed** | |
| [T6](T6-the-seeds-skip-promise-5.md) | The seeds never judged promise 5 while a region's own store was away. | fixed | |
| [T4](T4-planted-bugs-that-nothing-catches.md) | Planted bugs were caught by nothing. Those have tests now, but `./tern mutate` has not been seen to pass. | **partly fixed** | `./tern mutate` |
| [M72](M72-the-seeds-took-a-dormant-copy-for-one-in-memory.md) | The seeds took a dormant copy for one that is surely in memory. | fixed | |
| [T16](T16-tests-could-take-each-others-ports.md) | Tests that ran side by side could take each other's ports. | fixed | |
| [T17](T17-a-late-pong-passed-for-the-next.md) | A transport test took a late answer for the next one. | fixed | |
| [T200](T200-a-stalled-link-was-judged-healthy.md) | The seeds judged a link healthy that was ten seconds late. | fixed | |
| [T300](T300-two-seeds-asked-too-much.md) | Two seeds failed for what their own scripts had done. | fixed | |
| [T702](T702-two-feeds-end-at-different-versions.md) | In some standby seeds, two change feeds end at different versions. | fixed | |

## 7. Found in `77c1a9ed`, or since

| id | what happens | state |
| --- | --- | --- |
| [A901](A901-a-daily-reminder-fires-twice.md) | A shared actor's daily reminder fired twice for one day. | fixed |
| [A902](A902-an-unknown-zone-stops-a-shards-reminders.md) | One reminder in a zone that the JVM lacks stopped the reminders of its whole shard. | fixed |
| [A903](A903-a-line-of-the-jvm-stops-a-node-and-spoils-an-export.md) | A line that the JVM printed stopped `tern node`, and spoiled `export`, `get` and `follow`. | fixed |
| [A904](A904-one-emoji-stops-the-warehouse-for-good.md) | Half of an emoji stopped the documented warehouse for good. | fixed |
| [A905](A905-the-warehouse-merges-two-keys.md) | The documented warehouse gave two actors one row. | fixed |
| [A906](A906-restore-actor-showed-no-difference.md) | `restore-actor` showed no difference for a state with a long key. | fixed |
| [C901](C901-two-types-of-one-name-were-merged.md) | `tern types` merged two types of one name. | fixed |
| [C903](C903-failover-makes-players-leave.md) | A silent node made its watching players leave, and join again 35 s later. | fixed |
| [C904](C904-java-follower-ends-in-a-partition.md) | A Java follower of events ended for good in a partition of about 15 s. | fixed |
| [C905](C905-numbered-key-confirms-another-method.md) | A numbered key that was used for another method was answered `confirmed`, and nothing ran. | fixed |
| [C906](C906-a-shipped-game-read-zero-for-a-renamed-field.md) | A shipped C# game read 0 for a renamed field. | fixed |
| [C907](C907-left-does-not-run-after-a-failover.md) | After a failover, `left` did not run, if presence was the application's only effect. | fixed |
| [C1001](C1001-the-feed-dropped-a-new-field-for-good.md) | The feed dropped a new field for good. | fixed |
| [C1002](C1002-the-warehouse-keeps-actors-that-are-gone.md) | The documented warehouse, begun anew, kept actors that were gone. | fixed |
| [C1003](C1003-a-follower-skipped-events-after-a-promotion.md) | A follower skipped events after a promotion. | fixed |
| [C1004](C1004-a-dropped-result-is-given-as-null.md) | A result that was no longer kept was given as null. | fixed |
| [C1005](C1005-a-confirmed-receipt-is-invalid.md) | The verdict of a confirmed update was "invalid" when the token could not be had. | fixed |
| [C1006](C1006-moves-hold-up-unfinished-tasks.md) | Moves of an actor held up its unfinished tasks for minutes. | fixed |
| [C1050](C1050-two-spellings-of-a-key-were-merged.md) | Two spellings of a map's key were merged. | fixed |
| [C2102](C2102-a-rule-cannot-trust-tokens-without-iss.md) | A rule could not trust tokens that have no `iss`. | fixed |
| [C2103](C2103-an-upgrade-makes-a-spectator-leave.md) | An upgrade made a watcher leave for good, if two presences shared their `left`. | fixed |
| [C2105](C2105-a-follower-hung-on-an-unreadable-event.md) | A follower hung in silence on an event with no JSON form. | fixed |
| [D901](D901-the-feed-never-catches-up-under-steady-play.md) | Under steady play the feed never says `caughtUp`, so `follow --until-caught-up` never exits. | fixed |
| [D902](D902-a-growing-actor-is-never-given.md) | The feed never gives a large actor that keeps growing, nor any later change of its shard. | fixed |
| [D903](D903-caught-up-with-half-a-trade.md) | The feed says `caughtUp` with half of a confirmed trade. | fixed |
| [D905](D905-one-batch-of-moved-actors-ends-the-node.md) | One batch of the feed fetches every actor that grew and then moved: the feed stops for good, or ends the node at each try. | fixed |
| [D906](D906-a-retry-threw-away-a-trades-part.md) | A retry threw away a trade's missing part. | fixed |
| [D907](D907-states-were-shown-before-they-would-survive.md) | `tern get` and the feed showed a marked update that a promotion then lost. | fixed |
| [D908](D908-an-export-went-on-across-a-restore.md) | An export went on across a restore. | fixed |
| [D909](D909-a-leave-dropped-records-of-trades.md) | A leave dropped the records of trades that had come ahead of an actor. | fixed |
| [D910](D910-a-batch-of-over-64-mb-of-json-stops-the-feed.md) | A batch whose JSON passes 64 MiB stops the feed for good. | fixed |
| [D911](D911-a-voter-dropped-its-part-after-a-restore.md) | After a restore, a surviving voter dropped its part of a confirmed trade. | fixed |
| [E904](E904-a-task-that-caught-a-failure-never-ended.md) | A task that caught a failure and threw `Rejected` never ended. | fixed |
| [E905](E905-a-small-part-of-a-large-actor-is-rejected.md) | A change of 100 bytes in a large actor counted as over 1 MiB in a trade. | fixed |
| [E906](E906-a-trades-lock-makes-watchers-leave.md) | When a trade's lock ended, watchers who never left got `left` and `joined`. | fixed |
| [E907](E907-added-fields-that-shared-an-object-got-two.md) | Added fields that shared an object got two. | fixed |
| [E910](E910-a-lost-trade-was-told-as-declined.md) | The caller of a task that only trades was never told `Lost`. | fixed |
| [E911](E911-a-wider-argument-was-invalid.md) | While a widening was rolled out, tasks ended half done and letters died. | fixed |
| [E1101](E1101-a-jar-of-the-last-release-loaded-no-actor.md) | A jar of the last release was admitted, and loaded no actor. | fixed |
| [E1105](E1105-a-migration-into-a-final-enummap-was-refused.md) | A migration into a final `EnumMap` was refused. | fixed |
| [E1106](E1106-an-adapter-still-merged-keys.md) | An adapter still merged keys, if its class was no set or map. | fixed |
| [E1108](E1108-a-backup-was-not-exported-after-going-back.md) | After going back a build, a backup was not exported with the running jar. | fixed |
| [E2102](E2102-a-slow-reader-got-no-cursor.md) | A pipe's slow reader never got a cursor. | fixed |
| [E2103](E2103-a-refund-was-taken-for-a-count.md) | A refund to an actor that the task had changed was never sent. | fixed |
| [E2104](E2104-a-mark-was-taken-for-a-newer-field.md) | A dropped field's mark was taken for a newer field. | fixed |
| [E2105](E2105-check-refused-a-build-whose-service-needs-a-node.md) | `tern check` refused a build whose service needs a node's files. | fixed |
| [E2108](E2108-an-observer-could-not-check-a-removed-task.md) | An observer could not check a build that removes a task. | fixed |
| [K901](K901-a-sleeping-game-pays-twice.md) | A game that slept in mid-call, and repeated the call as the manual says, paid twice. | fixed |
| [K902](K902-a-java-player-is-throttled-by-his-own-receipts.md) | In a cut-off region, a player's Java client used up his rate with its own questions. | fixed |
| [K903](K903-a-reconnection-stalls-a-game-with-many-receipts.md) | One reconnection in a cut stalled a game that had many tentative updates. | fixed |
| [K904](K904-a-confirmed-update-is-later-called-lost.md) | The receipt of a confirmed update later said that it was lost. | fixed |
| [K905](K905-a-java-player-is-throttled-by-idle-watches.md) | With 400 idle watches, a player's Java client could make no call. | fixed |
| [K906](K906-two-issuers-share-a-subject.md) | Users of two login services with one `sub` were one player. | fixed |
| [KN1](KN1-standbys-are-off-by-default-so-a-destroyed.md) | Standbys were off by default, so a destroyed region went back to its last backup. | fixed |
| [KN2](KN2-a-region-whose-standby-is-being-filled-or.md) | A region whose standby was being filled or replaced could not be promoted, even for `@Survives` updates. | fixed |
| [KN36](KN36-a-test-damaged-a-file-that-was-not-there.md) | `DamagedDiskTest` now and then damaged a file that was not there. | fixed |
| [M901](M901-a-tentative-view-goes-back-beside-a-prompt-sequencer.md) | A failover takes confirmed updates out of the default view, though the sequencer is prompt. | fixed |
| [M902](M902-a-run-of-updates-crashes-its-shard.md) | A run of sound updates crashed its shard. | fixed |
| [M2102](M2102-a-pause-left-a-player-in-debt.md) | A pause of his node left a player in debt, though he kept within his rate. | fixed |
| [M2103](M2103-a-slow-store-is-sent-a-write-for-each-quiet-copy.md) | A slow store was sent a write for each quiet actor that was read abroad. | fixed |
| [O901](O901-a-restore-preferred-what-a-promotion-gave-up.md) | A restore preferred the history that a promotion gave up. | fixed |
| [O902](O902-backups-after-an-erasure-kept-the-actor.md) | Incremental backups from after an erasure kept the actor. | fixed |
| [O903](O903-two-whole-backups-gave-a-letter-two-turns.md) | A restore from two whole backups gave letters a second turn. | fixed |
| [O904](O904-a-numbered-repeat-was-confirmed-after-a-restore.md) | The repeat of a numbered key was confirmed after a restore had undone it. | fixed |
| [O905](O905-the-last-region-could-not-be-backed-up.md) | With standbys on, the last region standing could not be backed up. | fixed |
| [O906](O906-a-restored-marked-actor-did-not-wait.md) | `restore-actor` of a marked class was confirmed before it would survive. | fixed |
| [O907](O907-an-erasure-kept-short-results.md) | An erasure kept results of up to 8 bytes. | fixed |
| [O908](O908-a-migration-parted-an-object-that-was-held-twice.md) | A migration parted an object that was held twice. | fixed |
| [O909](O909-a-follower-missed-events-after-restore-actor.md) | After `restore-actor`, a follower missed new events in silence. | fixed |
| [O910](O910-restore-actor-leaves-a-player-present-for-good.md) | After `restore-actor`, a player who had gone stayed present, and one who watched was absent. | fixed |
| [O911](O911-an-export-of-a-backup-left-out-a-migrated-value.md) | An export of a backup left out a migrated value. | fixed |
| [O912](O912-a-restore-on-a-migrating-build-stopped-the-next.md) | A restore on a migrating build stopped the next build. | fixed |
| [O913](O913-a-wrong-clock-had-newer-backups-deleted.md) | Once a clock had been ahead, `--keep` deleted newer backups and kept older ones. | fixed |
| [O914](O914-a-migration-skipped-a-field-with-no-recorded-value.md) | A migration skipped a field with no recorded value. | fixed |
| [O1001](O1001-an-erasure-missed-a-promoted-region-that-left.md) | An erasure passed over the store of a promoted region that had left. | fixed |
| [O1002](O1002-a-standby-that-went-back-stayed-ready.md) | A standby that returned on an old disk stayed ready, and never caught up. | fixed |
| [O1004](O1004-an-expiry-paid-twice-after-a-restore.md) | After a restore, an overdue deletion sent its last letters a second time. | fixed |
| [O1006](O1006-a-backup-vouched-for-an-old-disk.md) | A backup vouched for an old disk. | fixed |
| [O2001](O2001-a-redone-trade-fired-its-reminder-twice.md) | A part of a trade that a restore ran again fired its reminder twice. | fixed |
| [O2002](O2002-a-later-restore-brought-back-what-was-given-up.md) | A later restore brought back what an earlier one had given up. | fixed |
| [O2003](O2003-erase-did-not-name-a-backup.md) | `erase --backups` did not name a backup that held a result. | fixed |
| [O2005](O2005-standby-off-deleted-the-only-copy.md) | `tern standby off` deleted the only copy of a destroyed region. | fixed |
| [O2006](O2006-a-repeated-left-paid-twice.md) | A `left` that a restore ran again paid twice, by a later deletion. | fixed |
| [O2007](O2007-ready-with-a-spare-that-was-never-founded.md) | A region was shown as ready, and could not be promoted, if one node of its spare was down when that was chosen. | fixed |
| [R901](R901-lose-left-a-promoted-region-running.md) | `tern lose` of a promoted region powered off its old machines. | fixed |
| [R902](R902-a-leave-destroyed-the-only-standby.md) | A leave gave up the disks that held the only copy of a destroyed region. | fixed |
| [R903](R903-a-promotion-with-one-holder-node-down.md) | With one of the holder's three nodes down, a promotion served nothing. | fixed |
| [R904](R904-lose-powered-off-a-region-that-answered.md) | `tern lose` powered off a healthy region that every region still reached. | fixed |
| [R906](R906-a-marked-task-at-a-copy-did-not-wait.md) | A task of a marked multi-instance class was confirmed before it would survive. | fixed |
| [R908](R908-a-promotion-powered-off-a-namesake.md) | Promoting a guest powered off the new region that bore its lost holder's name. | fixed |
| [R909](R909-repeating-a-lease-took-it-away.md) | Repeating `tern standby lease` took the lease of a region that was away. | fixed |
| [R910](R910-a-promotion-onto-store-only-nodes.md) | A promotion onto store-only nodes gave up the old site, and then could not start. | fixed |
| [R911](R911-a-lost-guest-forked-its-actors.md) | A promoted region that was lost and restored forked its actors. | fixed |
| [R1101](R1101-a-leave-freed-the-last-standby-of-a-lost-region.md) | A leave gave up the last standby of a region that was lost while its next was filled. | fixed |
| [R1102](R1102-a-leaver-gave-up-its-vote-too-soon.md) | While one of three regions left, another could be neither promoted nor lost. | fixed |
| [R1104](R1104-an-erasure-missed-a-leaver-that-held-a-guest.md) | An erasure passed over a region that had left, and whose machines ran on. | fixed |
| [R1105](R1105-a-move-made-the-older-backup-the-later.md) | A move made the older of two backups rank as the later. | fixed |
| [U901](U901-adapted-keys-were-merged.md) | Adapted keys were merged. | fixed |
| [U902](U902-a-resting-copy-missed-a-drop.md) | A resting copy missed a drop, and showed a state that never was. | fixed |
| [U903](U903-a-dropped-update-has-no-verdict.md) | Once a build dropped an update, its tentative calls had no verdict. | fixed |
| [U904](U904-a-new-type-is-invalid-at-an-old-node.md) | While a new type was rolled out, watches ended, and confirmed updates were told `invalid`. | fixed |
| [U905](U905-two-migrations-of-one-field-shared-its-value.md) | Two migrations of one field shared its value. | fixed |
| [U906](U906-a-migrations-result-was-changed-as-it-was-stored.md) | A migration's result was changed as it was stored. | fixed |
| [U907](U907-a-collection-that-was-held-twice-came-back-as-two.md) | A collection that was held twice came back as two. | fixed |
| [U908](U908-check-admits-a-build-that-nodes-refuse.md) | `tern check` passed a build that every node refused. | fixed |
| [U909](U909-going-back-leaves-players-locked-by-a-trade.md) | Going back a build left players locked by a trade. | fixed |
| [U910](U910-a-widening-ended-watches.md) | A widening's rollout ended the watches of the TypeScript and C# clients. | fixed |
| [U2001](U2001-a-dropped-field-came-back.md) | A dropped field came back with its initial value. | fixed |
| [U2002](U2002-a-changed-exception-class-stranded-a-task.md) | A new method in an exception's class had a task's work done again. | fixed |
| [U2004](U2004-a-widening-made-watchers-leave.md) | Widening a number in a presence query's record made its watchers leave. | fixed |
| [U2005](U2005-an-old-java-client-read-zero.md) | An old Java client read 0 for a dropped field. | fixed |
| [U2006](U2006-an-adapter-lost-a-new-field.md) | An old host's adapter lost a new field from a result. | fixed |
| [U2007](U2007-a-watch-never-got-an-added-field.md) | A watch never got a field that a deploy had added to its result. | fixed |
| [U2011](U2011-a-resting-copy-missed-an-added-field.md) | A resting copy missed a field that was added, moved and dropped. | fixed |
| [U2012](U2012-a-resumed-migration-got-a-made-up-value.md) | A resumed migration was given a made-up value. | fixed |
| [V901](V901-held-push-waits-for-a-stalled-store.md) | An update confirmed just before its sequencer's store stalls does not reach an idle copy, which says that it is current. | fixed |
| [V902](V902-accepted-update-gets-no-receipt.md) | After a pause of 0.3 s, a cut-off region accepts updates but answers them in doubt, with no receipt. | fixed |
| [V903](V903-stale-ms-too-small-after-a-shutdown.md) | After SIGTERM of a sequencer's only node, other regions' `staleMs` is too small. | fixed |
| [V1001](V1001-a-lost-update-ended-its-task.md) | An update that was lost ended its task half done. | fixed |
| [V1002](V1002-a-mark-on-a-base-class-marked-nothing.md) | `@Survives` on a base class marked nothing. | fixed |
| [V2001](V2001-a-nested-task-lost-its-keyed-update-for-ever.md) | A task within a task lost its keyed call at every try. | fixed |
| [V2002](V2002-an-applied-key-was-told-lost.md) | The repeat of a key was told `lost`, though a task had applied its update. | fixed |
| [V2003](V2003-a-lost-call-that-nothing-awaited-was-dropped.md) | A lost call that a task did not wait for was dropped. | fixed |
| [V2004](V2004-a-confirmed-task-dropped-its-tentative-update.md) | A task was confirmed, and its tentative update was then lost. | fixed |
| [W901](W901-the-console-shows-what-is-not-so.md) | The console and the sample game showed some things that were not so. | fixed |
| [WD4](WD4-postgresql-confirms-on-one-disk.md) | PostgreSQL with no synchronous standby confirms on one disk. | fixed |
| [WD6](WD6-an-operators-word-could-fork-a-promoted-region.md) | `tern vouch --not-lost` could fork a promoted region. | fixed |
| [WD8](WD8-presence-takes-any-name.md) | Presence took any name. | fixed |
| [WP8](WP8-a-watcher-notices-a-dead-node-late.md) | A client that only watched noticed a dead node after 45 s. | fixed |
| [X901](X901-short-numbers-fill-the-heap.md) | One request of any player ended a node. | fixed |
| [X902](X902-ticking-actors-fill-the-heap.md) | Ticking actors ended every node of a region, and again after a restart. | fixed |
| [X903](X903-an-expired-token-stays-present.md) | A player stayed present after his token had expired. | fixed |
| [X904](X904-one-player-shuts-others-out-of-presence.md) | One player kept all others of his region out of an actor's presence and events. | fixed |
| [X905](X905-one-bad-key-keeps-a-retired-key.md) | One unreadable entry of a JWKS kept a retired key trusted. | fixed |
| [X906](X906-numeric-subjects-are-merged.md) | Tokens whose `sub` were different large numbers were one player. | fixed |
| [X907](X907-a-run-counts-as-one-call.md) | A run of up to 256 updates counted as one call against a player's rate. | fixed |
| [X908](X908-equal-arguments-are-present-twice.md) | Equal arguments that were spelled in two ways were present twice. | fixed |
| [X909](X909-players-abroad-use-up-the-homes-presence.md) | Players of other regions used up the 256 watches of the actor's own region. | fixed |
| [X910](X910-presence-escapes-the-quarantine.md) | A player's presence watches escaped the quarantine. | fixed |
| [X1202](X1202-a-later-login-makes-a-daily-reminder-skip.md) | A later login made a daily reminder skip its day. | fixed |
| [X1203](X1203-a-replaced-daily-reminder-fires-twice.md) | A daily reminder that was replaced, and not cancelled, still fired twice. | fixed |
| [C902](C902-cut-off-player-stays-present.md) | A player whose link went silent stayed present, behind a proxy for good. | fixed |
| [C2101](C2101-a-slow-watcher-is-made-to-leave.md) | A slow watcher was made to leave and join again. | a stated limit |
| [C2104](C2104-a-third-frozen-node-makes-players-leave.md) | A third frozen node makes players leave. | fixed |
| [E902](E902-a-change-of-types-stranded-a-task.md) | A change of types that needs nothing stranded the tasks under way. | fixed |
| [E908](E908-an-observer-was-taken-for-a-handler.md) | A failure that a task did not catch ended it half done. | fixed |
| [E912](E912-a-handler-that-tern-cannot-see.md) | Beside a branch that has failed, a handler on one of the JDK's futures was misread. | fixed |
| [E1102](E1102-a-refund-was-never-sent.md) | A refund that a task did not wait for was never sent. | fixed |
| [E1107](E1107-reordered-constants-strand-a-task.md) | Reordered constants stranded a task that made a call for each. | a stated limit |
| [E1109](E1109-a-widening-strands-a-task-of-the-last-release.md) | A widening stranded the tasks that the last release left unfinished. | fixed |
| [K1001](K1001-names-that-issuers-still-share.md) | Some names are still shared between issuers. | fixed |
| [KN3](KN3-a-promotion-loses-the-ordinary-updates-that-were.md) | A promotion loses the ordinary updates that were not yet shipped. | a stated limit |
| [KN4](KN4-a-region-that-loses-two-of-a-groups.md) | A region that loses two of a group's three disks must be declared lost and restored. | fixed |
| [KN5](KN5-a-restore-finishes-no-task-that-had-begun.md) | A restore finishes no task that had begun. | a stated limit |
| [KN6](KN6-a-node-that-was-declared-gone-but-still.md) | A node that was declared gone but still runs can serve as a second group. | fixed |
| [KN7](KN7-a-restore-into-a-new-cluster-fences-nothing.md) | A restore into a new cluster fences nothing. | a stated limit |
| [KN8](KN8-an-update-that-is-not-deterministic-can-pass.md) | An update that is not deterministic can pass both the compiler and the test kit. | a stated limit |
| [KN9](KN9-a-replaced-site-shows-old-views-until-it.md) | A replaced site shows old views until it hears of its promotion. | a stated limit |
| [KN10](KN10-unreleased-group-moves-forked-a-shard.md) | Moving shards between store groups forked a shard. | **partly fixed** |
| [KN11](KN11-in-an-unsecured-cluster-anyone-who-reaches-terns.md) | In an unsecured cluster anyone who reaches Tern's port can pose as a node. | **open** |
| [KN12](KN12-a-stolen-node-key-reads-and-changes-everything.md) | A stolen node key reads and changes everything and cannot be revoked singly, open connections are not checked again, a stolen token works until it expires or its key is retired. | **open** |
| [KN13](KN13-a-flood-makes-bystanders-up-to-4-s.md) | A flood makes bystanders up to 4 s late before rate limits act. | **open** |
| [KN14](KN14-a-player-within-his-rate-can-fill-disks.md) | A player within his rate can fill disks and watch budgets. | **open** |
| [KN15](KN15-with-a-zone-down-a-second-machine-that.md) | With a zone down, a second machine that loses its power or its disk, or a restart of both survivors, stops the region, tentative calls too, until the zone is back or `tern gone` is given. | **open** |
| [KN16](KN16-allof-hangs-the-java-client.md) | A wait through `allOf` on its own thread hangs the Java client. | fixed |
| [KN17](KN17-under-a-hot-actors-socket-players-a-starved.md) | Under a hot actor's socket players, a starved node's heap rose from 226 to 648 MB and its holder was not found. | **open** |
| [KN18](KN18-a-letter-whose-receiver-stays-out-of-reach.md) | A letter whose receiver stays out of reach is retried for ever and keeps its sender awake. | **open** |
| [KN19](KN19-the-target-load-has-never-met-its-deadlines.md) | The target load has never met its deadlines: neither workload has passed at full size, the peak at a tenth passed two runs of three. | **open** |
| [KN20](KN20-a-call-fails-in-a-rolling-upgrade.md) | A call fails in a rolling upgrade. | **partly fixed** |
| [KN21](KN21-with-750000-updates-a-second-22-million-queued.md) | With 750,000 updates a second, 22 million queued and syncs of 100 ms, a hot actor's drain stands still for 3 to 6 s. | **open** |
| [KN22](KN22-tentative-updates-are-refused-when-a-region-outruns.md) | Tentative updates are refused when a region outruns the sequencer, or its waiting copies fill their memory, or a view passes 8 MiB, even one that would shrink it. | **partly fixed** |
| [KN23](KN23-a-region-that-restarts-while-another-is-out.md) | A region that restarts while another is out of reach. | **open** |
| [KN24](KN24-a-tentative-update-is-rejected-as-lost-after.md) | A tentative update is rejected as lost after a power cut, or a restart of its store. | **partly fixed** |
| [KN25](KN25-in-a-cut-off-region-a-sound-update.md) | In a cut-off region a sound update is refused with "a run of this actor's code was just stopped". | **partly fixed** |
| [KN26](KN26-for-some-7-s-after-a-cut-with.md) | For some 7 s after a cut with large states heals, about 1.3% of bystanders' calls are not served. | **open** |
| [KN27](KN27-after-a-partition-the-first-verdict-waits-06.md) | After a partition the first verdict waits 0.6 to 1.2 s for each million queued updates. | **open** |
| [KN28](KN28-calls-end-in-doubt-after-most-of-a.md) | Calls end in doubt after most of a region's clocks have gone back. | **open** |
| [KN29](KN29-after-a-failover-with-17-million-actors-on.md) | After a failover with 1.7 million actors on a node, calls were late for two minutes and some waited 10 s. | **open** |
| [KN30](KN30-the-audits-secure-failed-over-1-of-one.md) | The audit's `secure` failed over 1% of one region's calls with no fault, mostly in the first 10 s, on two builds in a row. | **open** |
| [KN31](KN31-trades-are-rejected-and-letters-wait-while-a.md) | Trades are rejected, and letters wait, while a backup runs. | fixed |
| [KN32](KN32-a-promotion-can-be-slow.md) | A promotion may take over 60 s, and a starved region may choose a far standby. | **partly fixed** |
| [KN33](KN33-no-detour-round-a-slow-link.md) | Traffic does not go round a link that is only slow or lossy. | **partly fixed** |
| [KN34](KN34-stated-aims-are-missed-2-times-the-last.md) | Stated aims are missed: 2 times the last release's calls a CPU-second. | **open** |
| [KN37](KN37-the-check-of-the-promises-is-not-clean.md) | The check of the promises breaks a few lines in most runs. | **open** |
| [KN39](KN39-tern-up-postgres-is-sometimes-not-ready-on.md) | `tern up --postgres` is sometimes not ready on a busy machine. | **partly fixed** |
| [KN40](KN40-seen-once-and-never-explained-a-nodes-port.md) | Seen once and never explained: a node's port stayed closed for 90 s in `HeapIT`. | **open** |
| [KN42](KN42-the-check-of-the-promises-leaves-37-lines.md) | The check of the promises leaves 37 lines unexercised, excuses more under R5.d than it did. | **open** |
| [KN43](KN43-no-seed-reaches-ticks-events-presence-or-a.md) | No seed reached ticks, events or presence, and none reaches a real standby's filling. | **partly fixed** |
| [M903](M903-a-large-hot-actor-does-not-recover-from-a-cut.md) | After a cut, a large hot actor did not catch up over links that carry its steady load. | fixed |
| [M2101](M2101-a-large-copy-refuses-all-through-a-partition.md) | After a failover in a partition, a large actor refused every call. | **partly fixed** |
| [O909b](O909b-a-saved-event-number-is-not-checked.md) | An event's number that a program has saved is not checked after a restore. | fixed |
| [O2004](O2004-a-region-without-its-lease-cannot-be-backed-up.md) | A region whose lease has run out cannot be backed up while it runs. | **partly fixed** |
| [R912](R912-marked-shared-updates-never-get-a-verdict.md) | After `tern standby off`, a pending update of a marked multi-instance class was applied but never got its verdict. | fixed |
| [R1001](R1001-a-promoted-region-cannot-be-lost-alone.md) | A promoted region cannot be declared lost while its holder runs. | **open** |
| [R2101](R2101-an-erased-key-could-be-used-again.md) | The key of an erased actor could be used again after a restore. | fixed |
| [R2102](R2102-a-standby-out-of-reach-cannot-leave.md) | With three regions, a standby that its region cannot reach cannot leave. | fixed |
| [S901](S901-a-disk-that-was-full-waits-for-an-absent-member.md) | With one node down, a disk that is full for a few seconds stops the region until that node is back. | fixed |
| [S902](S902-a-clean-stop-on-a-full-disk-drops-the-record.md) | With one node down, a node that is stopped cleanly on a full disk drops its record, and the region stays out after its start. | fixed |
| [S903](S903-a-member-that-missed-two-restarts-waits.md) | A member that was paused through two restarts of another cannot make a majority with it. | fixed |
| [T1001](T1001-two-tests-failed-once-on-saturated-cores.md) | Two tests failed once on saturated cores. | **partly fixed** |
| [T2001](T2001-tests-that-failed-in-an-overloaded-run.md) | Two more checks failed in an overloaded run. | **partly fixed** |
| [T2002](T2002-calls-fail-in-the-peaks-faults.md) | Calls fail, and wait for up to 7 s, in the peak's faults. | **partly fixed** |
| [U2003](U2003-a-task-that-became-an-update-paid-twice.md) | Once a task had become an update, a retry under its key paid twice. | fixed |
| [U2008](U2008-going-back-froze-actors.md) | Going back froze actors whose new field shares an object. | **partly fixed** |
| [U2009](U2009-a-shorter-expiry-deleted-an-idle-actor.md) | An expiry that was added again, or shortened again, deleted actors that had had no update. | fixed |
| [V1003](V1003-two-small-files-missing-on-one-disk-stop-a-region.md) | Two small files missing on one disk stop a region. | fixed |
| [WC1](WC1-checks-that-were-loosened.md) | Several checks were loosened. | **partly fixed** |
| [WD5](WD5-follow-can-skip-a-batch.md) | `tern follow --cursor-file` can skip a batch for good. | fixed |
| [WD7](WD7-rules-do-not-judge-a-trades-other-actors.md) | Access rules do not judge a trade's other actors. | fixed |
| [WD10](WD10-a-skipped-migration-drops-a-value.md) | A cluster that skips a migrating build loses the old value. | fixed |
| [WD11](WD11-a-restore-brings-erased-actors-back.md) | A restore brings erased actors back. | fixed |
| [WD12](WD12-harms-that-only-a-note-guards-against.md) | Some harms are guarded against only by a note in the manual. | a stated limit |
| [X1001](X1001-trouble-that-is-still-unbounded.md) | Some of an actor's trouble is still unbounded. | **partly fixed** |
| [C12](C12-a-retry-of-all-letters-could-pay-twice.md) | A retry of all dead letters could pay twice. | fixed |
| [C3001](C3001-a-players-own-receipt-was-someone-elses.md) | A player's own receipt was called someone else's. | fixed |
| [C3002](C3002-a-change-of-subject-paid-twice.md) | A change of subject went unnoticed, and a call was applied twice. | fixed |
| [C3003](C3003-a-follower-kept-events-that-were-taken-back.md) | A follower kept events that had been taken back. | fixed |
| [C3005](C3005-csharp-rounded-a-widened-float.md) | A shipped C# game rounded a float that had been widened. | fixed |
| [E3101, E3104](E3101-finer-guesses-at-a-refund-were-wrong.md) | Finer guesses at a refund ended a task half done, and held a refund back. | fixed |
| [E3102](E3102-a-woven-test-of-a-type-threw.md) | A handler that refunds every failure never refunded. | fixed |
| [E3103](E3103-work-that-kept-little-was-stopped.md) | Blocking work that kept little was stopped for memory. | fixed |
| [O3001](O3001-a-second-new-cluster-brought-an-erased-actor-back.md) | A second new cluster brought an erased actor back. | fixed |
| [O3002](O3002-restore-actor-tore-a-trade-after-a-promotion.md) | `restore-actor` tore a trade after a promotion. | fixed |
| [O3003](O3003-a-promotion-took-an-emptied-spare-for-whole.md) | A promotion took an emptied spare for whole, and gave up the old site. | fixed |
| [O3004](O3004-a-second-restore-emptied-an-actor.md) | A second restore emptied an actor that its backup held. | fixed |
| [O3005](O3005-erase-missed-a-backup-taken-while-it-waited.md) | `erase --backups` missed a backup that was taken while it waited. | fixed |
| [O3006](O3006-on-postgresql-erase-marked-no-backup.md) | On PostgreSQL, `erase --backups` marked no backup. | fixed |
| [O3007](O3007-a-leave-dropped-the-records-of-erasures.md) | A leave dropped the records of erasures. | fixed |
| [P-18](P-18-a-cold-read-waits-twice-as-a-store-stalls.md) | As a store stalled, the first read of an actor was refused. | fixed |
| [R3101](R3101-another-clusters-erasure-deleted-an-actor.md) | Another cluster's erasure deleted a living actor. | fixed |
| [R3102](R3102-an-inherited-erasure-deleted-a-later-actor.md) | An inherited erasure deleted an actor that was created later. | fixed |
| [R3103](R3103-a-restore-killed-reminders-that-were-not-due.md) | A restore set aside reminders that could not have fired. | fixed |
| [O3008](O3008-an-emptied-founder-never-rejoined-its-guest-stores.md) | A holder's emptied founder never rejoined its guest stores. | fixed |
| [P-17](P-17-standbys-make-a-task-run-out-of-time.md) | With standbys, a task with a few steps abroad runs out of time. | **partly fixed** |
| [S3101](S3101-two-full-disks-mended-in-turn-wait-for-the-absent.md) | With one node down, two full disks that are mended by restarts in turn leave the region waiting for that node. | **open** |
| [S3102](S3102-readyz-stays-200-though-commits-take-over-8-s.md) | `/readyz` stayed 200 though commits took over 8 s. | fixed |
| [S3103](S3103-a-held-actor-that-rested-forgot-its-hold-was-old.md) | A held actor that had rested refused late, and blamed the store. | fixed |
| [T3001](T3001-a-test-stopped-a-replica-that-was-behind.md) | A test stopped a replica that was still behind. | fixed |
| [P-19](P-19-large-actors-are-seen-late.md) | Beside large actors, updates are seen and confirmed late. | fixed |
| [C4001](C4001-a-watch-that-read-the-clock-was-minutes-old.md) | A watch of a query that read the clock was up to two minutes old. | fixed |
| [C4002](C4002-a-sorted-map-lost-one-of-two-prices.md) | A sorted map lost one of two spellings of a price. | fixed |
| [C4003](C4003-some-ordered-views-arrive-sorted.md) | Some ordered views arrive in another order. | fixed |
| [C4004](C4004-a-new-watch-was-given-a-value-from-before-a-cut.md) | A new watch was given a value from before a cut. | fixed |
| [C4005](C4005-a-wait-through-a-pool-hung-the-java-client.md) | A wait through a pool's future hung the Java client. | fixed |
| [C4006](C4006-tern-types-spoiled-names-without-a-locale.md) | `tern types` spoiled names where there was no UTF-8 locale. | fixed |
| [C4007](C4007-the-first-call-printed-hundreds-of-warnings.md) | The first `./tern call` after a build printed hundreds of warnings. | fixed |
| [C4008](C4008-java-called-a-receipt-invalid-once-the-token-expired.md) | The Java client called a confirmed update's receipt invalid once its token had expired. | fixed |
| [C4009](C4009-a-changing-collection-made-a-call-invalid.md) | A thread-safe collection that changed made a sound call invalid. | fixed |
| [C4101](C4101-a-watchs-check-was-an-ordinary-call.md) | A watch's check was an ordinary call. | fixed |
| [C4107](C4107-a-value-that-a-cut-held-up-came-first.md) | A value that a cut had held up was a new watch's first. | fixed |
| [C4201](C4201-java-took-two-long-subjects-for-one.md) | The Java client took two long numeric subjects for one. | fixed |
| [C4202](C4202-an-endless-timeout-ended-calls-at-once.md) | An endless timeout ended TypeScript's calls at once. | fixed |
| [O4001](O4001-a-rehearsals-erasure-deleted-a-living-player.md) | An erasure in a rehearsal deleted a living player. | fixed |
| [O4002](O4002-restore-actor-tore-a-trade-across-clusters.md) | `restore-actor` tore a trade with a state of another cluster. | fixed |
| [O4003](O4003-a-stale-host-served-a-dropped-field-after-256-builds.md) | After 256 builds, a stale host served a field that had been dropped. | fixed |
| [O4004](O4004-a-sequencer-that-owes-too-many-verdicts-cannot-be-restored.md) | A sequencer that owed over 64 MiB of verdicts could not be restored. | fixed |
| [O4101, O4102](O4101-a-restore-finished-the-subtask-of-a-task-in-doubt.md) | A restore finished the subtask of a task that was in doubt. | fixed |
| [O4201](O4201-two-messages-hid-their-cause.md) | Two messages hid their cause. | fixed |
| [O4202](O4202-a-guests-leave-gave-away-its-holders-machines.md) | A promoted region's leave said that its nodes could be destroyed. | fixed |
| [P-20](P-20-staleness-jumps-forward-after-a-dropped-push.md) | A copy understated its staleness after a push was dropped at a standby gate. | fixed |
| [P4001](P4001-a-wrong-clock-shrank-stale-ms.md) | A wrong clock shrank `staleMs`. | fixed |
| [P4201](P4201-the-check-timed-a-receipt-from-another-ones-call.md) | The check timed a receipt from another receipt's call. | fixed |
| [O4103](O4103-a-finished-task-used-a-version-from-before-the-restore.md) | A task that was finished after a restore used a version from before it. | fixed |
| [P4101](P4101-repeats-choke-a-thin-link.md) | Repeated backlogs choke a thin link. | fixed |
| [T4001](T4001-a-recovery-seed-misjudges-a-receipt.md) | A recovery seed fails on the receipt of a missing tentative update. | fixed |
| [C5703](C5703-a-skipped-pong-ended-a-presence.md) | A live player left because his client skipped a pong. | fixed |
| [E5702](E5702-a-late-reset-erased-confirmed-progress.md) | A late daily reset erased what was confirmed after its hour. | fixed |
| [M5701](M5701-a-slow-disk-showed-an-actor-as-empty.md) | One slow disk made a first read answer confirmed and empty. | fixed |
| [PG1](PG1-a-wraparound-stop-crashed-shards.md) | PostgreSQL's stop before a wraparound crashed shards. | fixed |
| [W5704](W5704-a-shed-query-was-in-doubt.md) | A query that a late node gave up was in doubt. | fixed |
| [B8001](B8001-an-erasure-tears-a-trade-of-others.md) | An erasure tears a trade between two other actors. | fixed |
| [B8002](B8002-an-erased-key-lives-in-a-later-region.md) | An erased key is deleted in one region and alive in another. | fixed |
| [B8003](B8003-a-cleared-actor-uses-event-numbers-again.md) | A cleared actor uses event numbers again. | fixed |
| [B8004](B8004-floors-run-ahead-of-the-clock.md) | An actor that is cleared often outruns the floor of the next promotion. | fixed |
| [B8005](B8005-a-local-restore-picks-the-old-name.md) | `tern up --restore` picks the name of the backup's own cluster, and is refused. | fixed |
| [E8001](E8001-a-query-that-had-succeeded-timed-out.md) | A query that had succeeded timed out in the next run. | fixed |
| [E8002](E8002-work-that-was-not-awaited-was-forgotten.md) | Work that was not awaited was forgotten. | fixed |
| [E8003](E8003-a-rejection-hid-a-bug.md) | A rejection hid a bug in its refund, or in its neighbour. | fixed |
| [E8004](E8004-the-copy-of-a-result-answered-otherwise.md) | The copy of a result of work answered otherwise. | fixed |
| [E8005](E8005-a-card-was-charged-at-every-retry.md) | Behind a generic helper, a card was charged at every retry. | fixed |
| [E8006](E8006-a-rollout-dropped-confirmed-values.md) | A rollout dropped values that were confirmed after the count. | fixed |
| [E8007](E8007-a-reset-set-in-a-cut-erased-later-updates.md) | A reset that was set in a cut erased later updates. | fixed |
| [E8008](E8008-one-store-stops-reads-of-new-actors-everywhere.md) | One region's store stops the reads of new shared actors in another. | fixed |
| [E8009](E8009-timed-work-ran-again-where-its-actor-had-been.md) | Timed work ran again where its actor had been. | fixed |
| [E8010](E8010-a-task-behind-an-unreadable-actor-was-not-listed.md) | A task that waited for an unreadable actor was not listed. | fixed |
| [B8006](B8006-two-restores-gave-out-the-same-versions.md) | Two restores of one backup gave out the same versions. | fixed |
| [B8007](B8007-a-directory-that-went-back-in-a-restore-gave-names-away.md) | A directory that went back in a new cluster's restore gave its names away. | fixed |
| [G161](G161-a-deposed-leaders-claims-outlived-a-cold-start.md) | A deposed leader's claims outlived a cold start, and a name got two owners. | fixed |
| [G162](G162-a-rebuilt-directory-forgot-the-dead.md) | A rebuilt directory forgot the actors that had died with a region, and a task ran twice. | fixed |
| [A9001](A9001-a-copy-cut-short-kept-erased-rows.md) | A copy that was cut short kept erased rows. | fixed |
| [A9002](A9002-a-rebuilt-directory-never-took-its-backup.md) | A new cluster whose directory was rebuilt never took its backup. | fixed |
| [A9003](A9003-a-backlog-kept-every-entry-in-memory.md) | A standby's replica could keep every entry in its memory. | fixed |
| [A9004](A9004-an-abandoned-copy-kept-its-room.md) | A copy that was abandoned kept its room on the disk. | fixed |
| [A9005](A9005-a-log-from-before-the-restore-granted-names.md) | A directory's log from before the restore granted names, and one got two owners. | fixed |
| [C9001](C9001-a-silent-player-leaves-late-if-his-node-dies.md) | A silent player leaves late if his node dies before it has noticed. | fixed |
| [R9101](R9101-a-restart-on-old-disks-tears-the-standbys-cut.md) | A restart on old disks can tear the standby's cut. | fixed |
| [S3110](S3110-a-shard-that-only-read-missed-an-old-database.md) | A shard that only read never found out that its database had gone back. | fixed |
| [T9001](T9001-verdicts-stop-while-standby-and-spare-lack-disk.md) | Verdicts abroad stop while a region's standby and spare both lack disk. | **partly fixed** |
| [B9101](B9101-a-restored-region-never-served-some-shards.md) | A restored region never served a third of its shards. | fixed |
| [R9102](R9102-a-second-letter-waits-when-a-standby-goes-early.md) | A second letter waits a second if a standby goes soon after the start. | fixed |
| [C9002](C9002-an-outage-in-a-leases-last-seconds-made-a-player-leave.md) | An outage in a lease's last seconds made a connected player leave. | fixed |
| [E9401](E9401-a-sleeper-missed-a-step-of-the-clock.md) | A task that slept with its mark missed a step of the clock. | fixed |
| [M9401](M9401-a-pooled-update-gets-a-second-deadline.md) | A pooled update gets a second deadline. | fixed |
| [T9401](T9401-failures-that-were-not-mended.md) | A seed that still fails, and four failures that were not traced. | **partly fixed** |
| [C9401](C9401-players-left-late-among-half-a-million.md) | Among half a million sockets, players were still present 13 s after they had gone. | **partly fixed** |
| [B9401](B9401-a-restore-left-two-sleeping-tasks-half-done.md) | After a whole restore, two sleeping tasks stayed half done. | fixed |
| [R9401](R9401-a-new-build-and-a-dead-region-waited-for-each-other.md) | A region that never came back from a stop for a new build could not be promoted. | fixed |
| [R9501](R9501-giving-up-full-holders-dropped-marked-updates.md) | Giving up holders that lack disk dropped confirmed marked updates. | fixed |
| [R9502](R9502-a-standby-alone-can-lack-a-shard-that-moved.md) | A standby that is read without its spare can lack a shard that has just moved. | fixed |
| [T9501](T9501-a-transport-test-raced-with-its-own-reader.md) | A transport test raced with its own reader. | fixed |
| [P-21](P-21-a-first-read-is-refused-beside-a-flapping-link.md) | Beside a flapping link, the first read of an unused shared actor was refused. | **open** |
| [E9501](E9501-a-run-that-diverged-did-logged-work-again.md) | A run that made other calls did logged work again. | fixed |
| [T9601](T9601-a-test-kept-an-owner-of-a-lost-epoch.md) | The owner of a lost epoch had its batches confirmed. | fixed |
| [K9601](K9601-a-storm-of-dials-kept-a-region-out-of-service.md) | A storm of dials kept a region of 137 small machines out of service. | **partly fixed** |
| [P-22](P-22-reads-are-refused-as-a-store-stalls-after-a-restart.md) | As a store stalled soon after a node's return, some tentative reads were refused. | **open** |

## 8. Found in `73e3d2378`, or since

| id | what happens | state |
| --- | --- | --- |
| [A10601](A10601-work-hears-anothers-result.md) | One piece of blocking work was told another's result. | **partly fixed** |
| [A10602](A10602-a-deadline-beat-an-answer-that-came-first.md) | A deadline beat an answer that came first. | fixed |
| [A10603](A10603-an-erased-actor-returned-from-a-nested-backup.md) | An erased actor returned from a backup in a subfolder. | fixed |
| [A10604](A10604-one-metric-took-away-all.md) | One metric of the game took away all of a node's. | fixed |
| [A10605](A10605-a-remembered-token-stayed-refused.md) | A good token stayed refused once its key had new labels. | fixed |
| [A10606](A10606-max-sockets-stopped-commands.md) | A node's `max_sockets` stopped the operator's commands. | fixed |
| [A10607](A10607-a-deadline-slept-on-while-work-failed.md) | A deadline slept on while work failed. | fixed |
| [A10608](A10608-work-was-done-twice-with-no-fault.md) | Blocking work was done twice with no fault. | fixed |
| [A10609](A10609-a-refused-call-was-applied.md) | A refused call was applied. | fixed |
| [C10101](C10101-export-compared-amounts-as-text.md) | `tern export --where` compared amounts as text. | fixed |
| [C10102](C10102-a-pooled-update-is-applied-after-a-later-one.md) | A pooled update was applied after a later one of its socket. | fixed |
| [C11101](C11101-a-watch-stays-silent-after-a-second-restore.md) | After a second restore, open watches and followers stayed silent. | fixed |
| [C11102](C11102-a-large-commit-to-a-frozen-primary-blocks-a-node.md) | A large commit to a frozen PostgreSQL primary blocks its node's commits for good. | **open** |
| [C11103](C11103-a-full-database-passes-for-sound.md) | A full PostgreSQL passes for sound. | **open** |
| [C11104](C11104-commits-of-over-1500-ms-never-end.md) | While each commit of PostgreSQL takes over 1.5 s, no update gets a verdict. | **open** |
| [E10501](E10501-a-cleared-actor-rejected-every-task.md) | A cleared actor rejected every task. | fixed |
| [E10502](E10502-a-task-that-slept-dropped-its-trade.md) | A task that had slept dropped its trade. | fixed |
| [E10504](E10504-a-lazy-reminder-kept-an-absent-actor.md) | A lazy reminder kept an absent actor for ever. | fixed |
| [E10505](E10505-a-shared-actor-showed-no-spread-reset.md) | A shared actor showed no reset that was spread. | fixed |
| [E10506](E10506-a-repeating-task-piled-up-dead-letters.md) | A repeating task piled up dead letters. | fixed |
| [E10507](E10507-a-name-in-capitals-got-a-second-owner.md) | A name in capitals got a second owner. | fixed |
| [E10508](E10508-a-confirmed-task-was-in-doubt-when-repeated.md) | A confirmed task was in doubt when repeated. | fixed |
| [E10509](E10509-sleepers-never-woke-behind-their-callers.md) | Sleepers never woke behind the tasks that awaited them. | fixed |
| [E10510](E10510-a-trade-overtook-a-due-reset.md) | A trade overtook a reminder that was due. | fixed |
| [E10511](E10511-a-region-that-has-left-keeps-its-sockets.md) | A promoted region that had left kept its sockets, and said that it was ready. | fixed |
| [E11501](E11501-an-upgrade-strands-a-retry.md) | An upgrade stranded each task that retried or polled. | fixed |
| [E11503, E11502 and E11508](E11503-a-changed-value-strands-a-task.md) | A captured value that changed stranded a task. | **partly fixed** |
| [E11504](E11504-a-harmless-deploy-strands-a-task.md) | Harmless deploys stranded sleeping tasks. | **partly fixed** |
| [E11505](E11505-a-captured-table-is-read-on-the-loop.md) | A table that work captured was read whole on the loop. | fixed |
| [E11507](E11507-an-erasure-denies-an-actor-of-tasks.md) | An erasure denied an actor that had had only tasks. | fixed |
| [F1](F1-a-moved-shard-skipped-its-witness.md) | The commit that followed a moved shard could have no witness. | fixed |
| [F2](F2-a-shard-in-two-groups-was-ignored.md) | A group that went back to before a move ignored the proof of it. | fixed |
| [F3](F3-a-witness-crowded-out-journals.md) | In a grown store, a witness's batches could crowd out its neighbours' journals. | fixed |
| [G63](G63-an-emptied-replica-followed-both-directories.md) | An emptied replica followed the leaders of both directories. | fixed |
| [K10701](K10701-a-repeat-swaps-a-tasks-arguments.md) | A repeat swapped the arguments of a task that had begun. | fixed |
| [K10702](K10702-an-overdue-reset-wiped-a-restored-actor.md) | An overdue lazy reset wiped a restored actor. | fixed |
| [K10703](K10703-a-dropped-constant-strands-calls.md) | A dropped constant stranded sleepers and reminders. | **partly fixed** |
| [K10704](K10704-a-restored-matchmaker-never-matches-again.md) | A restored matchmaker never matched again. | fixed |
| [K10705](K10705-the-check-passes-a-build-that-lacks-a-service.md) | `tern check` passes a build that lacks a service. | **open** |
| [K10706](K10706-a-tasks-key-is-invalid-at-the-other-doors.md) | A Java task's key is invalid over HTTP and on a socket. | fixed |
| [K10707](K10707-a-lazy-reminder-slept-on-once-shared.md) | A lazy reminder slept on once its actor was shared. | fixed |
| [K10708](K10708-the-check-misses-the-newest-task.md) | `tern check` missed the sleepers of the newest task. | fixed |
| [K10709](K10709-an-added-parameter-ends-every-presence.md) | An added parameter ends every watch of a presence. | **open** |
| [K10710](K10710-a-restore-undid-a-reset-from-before-the-backup.md) | `restore-actor` undid a reset from before the backup. | fixed |
| [N1](N1-a-restore-left-game-parts-at-odds.md) | A restore of one region left a board's ranks wrong, and a friendship with one side. | fixed |
| [N10](N10-a-resent-update-takes-a-later-place.md) | An HTTP update that is sent again takes a later place. | **partly fixed** |
| [N14](N14-full-holders-stopped-other-regions-restarts.md) | A region whose holders were full stopped every other region's restart. | fixed |
| [N15](N15-shards-never-settle.md) | Shards never settle on machines that are starved in spells. | **open** |
| [N16](N16-a-gated-sequencer-looks-silent.md) | Far regions accept updates without bound while the sequencer's verdicts wait for its standby. | fixed |
| [N17](N17-standbys-were-placed-by-count.md) | Standbys were placed by count, and filled their holders' disks. | **partly fixed** |
| [N2](N2-two-cold-starts-passed-for-one.md) | Two cold starts at one position passed for one, once in a million. | fixed |
| [N3](N3-a-late-witness-said-nothing.md) | A late witness said nothing of the batches that the store lacked. | fixed |
| [N36](N36-a-task-waits-unlisted-for-a-callee-that-cannot-end.md) | A task waited, unlisted, for a callee that could never end. | fixed |
| [N4](N4-a-region-that-was-away-for-64-epochs.md) | A region that was away for 64 epochs of a shard could no longer show its loss. | fixed |
| [N5](N5-a-read-passes-for-work.md) | A run that diverged told its work the answer of a read. | fixed |
| [N6](N6-a-handler-swallows-a-lack-of-memory.md) | A task's handler swallowed the error that should have stopped it. | fixed |
| [N61](N61-a-region-took-anothers-vector-for-its-own.md) | A region took another region's vector for its own. | fixed |
| [N7](N7-beyond-its-sizes-a-view-showed-a-repeat-twice.md) | Beyond stated sizes, a view showed a repeat twice. | fixed |
| [N8](N8-a-late-first-attempt-showed-twice-at-a-new-owner.md) | A first attempt that followed its retry to a new owner was shown twice. | fixed |
| [N9](N9-a-confirmed-view-goes-back.md) | A confirmed view goes back. | **partly fixed** |
| [O10201](O10201-a-promotion-dropped-the-tail-of-a-given-disk.md) | A promotion dropped the last updates of a disk that it was given. | fixed |
| [O10202, E10503](O10202-an-erasure-dropped-a-sleeping-task.md) | An erasure dropped a sleeping task. | fixed |
| [O10203](O10203-a-standbys-copy-left-out-what-it-held.md) | A standby's copy left out marked updates that it held. | fixed |
| [O10204](O10204-one-nodes-copy-passed-for-the-whole-standby.md) | One node's copy passed for the whole standby. | fixed |
| [O10205](O10205-the-fence-missed-a-region-that-joined-later.md) | The fence missed a region that had joined after the backup. | fixed |
| [O10206](O10206-newer-had-a-restore-leave-out-stopped-disks.md) | With `--newer`, a restore left out the stopped disks. | fixed |
| [O10207](O10207-a-restore-dropped-a-sleeper-unnamed.md) | A restore dropped an erased actor's sleeping task, and did not name it. | fixed |
| [O10208](O10208-a-promotion-took-nothing-from-a-disk-with-a-snapshot.md) | A promotion took nothing from a disk that had caught up by a snapshot. | fixed |
| [O11201, O11202](O11201-an-erased-actor-returns-in-a-later-region.md) | An erased actor came back where a region had joined later. | fixed |
| [O11203, O11206, O11208](O11203-a-restore-refunds-what-an-erased-actor-applied.md) | A restore refunded what an erased actor had applied, and dropped its dead letters. | fixed |
| [O11204](O11204-an-overdue-reset-erased-a-restored-trade.md) | An overdue reset erased the part of a trade that a restore had run again. | fixed |
| [O11205](O11205-a-restore-draws-again.md) | A whole restore gave tentative updates other random numbers and keys. | fixed |
| [O11207](O11207-a-restore-admits-other-subjects.md) | A restore admitted a cluster that gave players other subjects. | fixed |
| [O11209](O11209-an-erasure-goes-unlisted.md) | An erasure was not listed if a later one failed. | fixed |
| [O11601](O11601-a-lagging-replica-passed-for-the-standby.md) | A lagging replica passed for the whole standby. | fixed |
| [O11602](O11602-a-refusals-steps-saved-the-holder.md) | A refusal's steps saved the holder in place of its guest. | fixed |
| [O11603](O11603-an-unconfirmed-tail-beats-the-last-backup.md) | An old disk's unconfirmed tail beat the last backup. | **partly fixed** |
| [O11604](O11604-an-unconfirmed-move-beats-later-updates.md) | An old disk's unconfirmed move beat any number of later updates. | fixed |
| [O12701](O12701-a-loss-dropped-what-only-the-spare-held.md) | A loss dropped what only the spare held, and no restore asked. | fixed |
| [O12702](O12702-the-order-of-two-level-saves-decided.md) | Of two saves with the same version and clock, either was used. | fixed |
| [O12703](O12703-a-board-misses-that-one-partition-was-put-back.md) | A board does not see at once that an operator has put back one of its actors. | **open** |
| [O12704](O12704-an-erased-actors-update-passed-for-lost.md) | After a whole restore, an update that an erased actor had applied passed for lost. | **partly fixed** |
| [S10001](S10001-a-leave-wiped-a-new-shared-actor.md) | A leave wiped a new shared actor at its heir. | fixed |
| [S10002](S10002-large-results-make-a-view-show-an-update-twice.md) | Large results made a tentative view show an update twice. | fixed |
| [S10003](S10003-kept-results-flood-a-thin-link.md) | Kept results flood a thin link as their actors move. | fixed |
| [V10301](V10301-two-letters-minted-one-key.md) | Two letters minted the same key. | fixed |
| [V10302](V10302-a-clock-ahead-passed-a-shared-actors-reminder.md) | With a clock half a second off, updates passed a shared actor's reminder. | fixed |
| [V10303](V10303-a-call-passed-reminders-after-a-trade.md) | After a trade's hold, a call ran before reminders that were due. | fixed |
| [V10304](V10304-letters-of-one-turn-passed-a-reminder.md) | Letters of one turn passed a reminder that came due meanwhile. | fixed |
| [V11001](V11001-a-drain-beside-a-cut-stopped-the-directory.md) | A drain beside a cut stopped the directory. | fixed |
| [V11002](V11002-a-late-dated-repeat-shows-twice.md) | A dated repeat after 20 minutes ran again on another region's view. | fixed |
| [X10401](X10401-a-dead-gateways-players-shut-the-region-out.md) | A dead gateway's players shut the region out. | fixed |
| [X10402](X10402-an-overloaded-lobby-serves-nothing.md) | An overloaded lobby served nothing, long after the surge. | fixed |
| [X10403](X10403-dials-keep-a-restarted-region-out-of-service.md) | Dials keep a restarted region out of service. | fixed |
| [X10404](X10404-verdicts-stand-still-after-a-cut-has-healed.md) | Verdicts stand still after a cut has healed. | **partly fixed** |
| [X11701](X11701-two-short-pauses-fail-calls-at-once.md) | The second of two short pauses fails calls at once. | fixed |
| [X11702](X11702-a-slow-node-abroad-kept-players-present.md) | A slow node in another region kept players present. | fixed |
| [X11703](X11703-refusals-of-some-calls-shut-out-the-rest.md) | Refusals of some calls shut out the other callers of that method. | fixed |
| [X11704](X11704-a-restart-in-a-cut-leaves-no-tentative-view.md) | A copy that restarts with a gap in its keys serves no tentative call in the cut. | **partly fixed** |
| [X12001](X12001-cheap-updates-closed-no-window.md) | A lobby of cheap updates collapsed, since its gateways never held back. | fixed |
| [X12002](X12002-every-node-chose-guests-founders-again-and-again.md) | Every node of a large region chose its guests' founders three times a second. | fixed |

## Other names of the same bugs

P-1 to P-22 are the findings of [the check of the promises](../promise-runs.md). An id with K is a defect that the documents already admitted.

| id | is |
| --- | --- |
| C4102, C4103, C4106 | [C4101](C4101-a-watchs-check-was-an-ordinary-call.md) |
| C4104 | [C4005](C4005-a-wait-through-a-pool-hung-the-java-client.md) |
| C4105 | [C4009](C4009-a-changing-collection-made-a-call-invalid.md) |
| O4301 | [O4103](O4103-a-finished-task-used-a-version-from-before-the-restore.md) |
| O4302 | [C4005](C4005-a-wait-through-a-pool-hung-the-java-client.md) |
| O4102 | [O4101](O4101-a-restore-finished-the-subtask-of-a-task-in-doubt.md) |
| E2 | [L1](L1-long-journal-never-loads.md) |
| M1 | [E4](E4-a-spin-in-a-stint-was-never-stopped.md) |
| M6 | [X2](X2-a-made-up-field-held-up-a-region.md) |
| P-1 | [U1](U1-rejected-update-kept-its-change.md) |
| P-2, P-3, K14, K15 | [M8](M8-one-key-through-two-regions.md) |
| P-4, P-5, K19 | [M14](M14-old-view-called-current.md) |
| P-7, K28 to K30 | [M11](M11-no-store-no-cold-copies.md) |
| P-8, K23 to K26 | [L9](L9-late-answers-at-a-restart-and-in-a-flood.md) |
| P-9, K31 | [M12](M12-a-leaving-region-refuses-updates.md) |
| P-10 | [M15](M15-a-dead-host-loses-answered-updates.md) |
| K1, K3 | [S7](S7-old-disk-beside-a-bad-one.md) |
| K2 | [S8](S8-a-newer-disk-is-put-back.md) |
| K4, K12 | [S5](S5-old-disks-and-a-move.md) |
| K5 | [S10](S10-accepted-loss-before-salvage.md) |
| K6 | [S9](S9-the-third-disk-is-useless.md) |
| K13 | [M9](M9-outcomes-expire-in-a-partition.md) |
| K17 | [M10](M10-two-hosts-serve-one-copy.md) |
| K20, K32 | [M17](M17-a-stopped-update-is-left-out.md) |
| K21 | [M19](M19-a-receipt-goes-back-to-tentative.md) |
| K22 | [M20](M20-a-long-absence-loses-the-verdict.md) |
| K27 | [E26](E26-the-audits-bad-code-miscounts.md) |
| K34, K35 | [L4](L4-backlogs-grew-on-healthy-links.md) |
| K36 | [E18](E18-dead-letters-close-a-hub.md) |
| K37 | [E22](E22-stops-that-earn-no-ban.md) |
| K38 | [E3](E3-slow-calls-stall-the-region.md) and [E11](E11-a-cut-limit-bans-honest-players.md) |
| K43 | [E23](E23-synchronized-ends-a-node.md) |
| K44 | [E24](E24-a-static-leak-names-nobody.md) |
| K45 | [E14](E14-a-stop-breaks-a-class.md) |
| K46 | [E19](E19-waiting-letters-close-their-sender.md) |
| K50 | [M21](M21-staged-pieces-stay-on-disk.md) |
| K51 | [S15](S15-marks-and-a-signal.md) |

[P-6](P-6-a-replaced-host-says-tentative.md) looks like M19, but has a cause of its own. [G10](G10-outcomes-of-a-moving-actor-never-expire.md) has the cause of [O4](O4-a-move-makes-an-update-look-young.md).

## Seen once

- A region whose coordinator's loop had died got no new coordinator. Such a node now halts ([G2](G2-moves-overflow-the-stack.md)).
- `tern up --postgres` was not ready in 3 of 10 starts on a busy machine.
- In one run of `HeapIT`, a node's port stayed closed for 90 s ([T2](T2-tests-of-runaway-code-failed-on-busy-cores.md)).
- A drain of large results ran at 0.35 MB/s, where it had run at 1.2 MB/s before some of these fixes.
- Seed 913192 of `calls` broke `VisibleInTime` on `96b58818`. The simulator's stalls add up on one connection, and still held a link between two regions 21 s after the faults had ended. The view said that it was stale.
  The history records such a stall only within a region, so the judge took the link to be healthy. That is a fault of the judge, and it has not been changed.
- Seed 640016289 of `calls` broke `CutOffRegionServes` on `be527dd3`. An update whose own code had to be stopped was retried across a move of its shard, and then met its ban. Its client said *in doubt*, which is safe.
  The judge excuses only a refusal of such an update. That too is taken for a fault of the judge, and it has not been changed.
