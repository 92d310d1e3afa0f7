# The journal

One page for each key decision: the problem, what was tried, and what failed.
The *starting design* that some pages depart from was a plan made before the code. What became of it is in
[the protocols](../runtime/core/README.md).
[The status](status.md) says what is measured, missed and not yet run.

## Protocols

- [The waits and refusals that each fix brought](cost-of-safety.md)
- [Why each limit stays](why-limits-stay.md)
- [Two faults at once: a run of every pair](every-pair.md)
- [The shard: one commit a loop, and actors that rest as bytes](shard.md)
- [Reads: a fence check for each, or a lease](reads.md)
- [Reads that wait for no sync, and a beat that follows the load](beat.md)
- [Fewer wake-ups and packets a call](wake-ups.md)
- [Ownership: the record is the authority, and the highest generation wins](ownership.md)
- [Sequencing: copies follow by state deltas, not by replaying updates](sequencing.md)
- [Stopped runs: only the owner or the sequencer decides](stopped-runs.md)
- [Receipts: answers from records, and regions that come back](receipts.md)
- [Views that do not go back](monotonic-views.md)
- [What a copy shows before it has heard from its sequencer](first-read.md)
- [Telling copies the keys of other regions](keys-of-other-regions.md)
- [A reminder that is due runs before the next call](due-reminders.md)
- [One gate gives each turn its time](turn-gate.md)
- [A lost update that is sent again](resent-updates.md)
- [Submission order: a mark for each stream](submission-order.md)
- [Warm copies: serving without the store, and rebasing a spilled journal](warm-copies.md)
- [The caller](caller.md)
- [An actor that many clients call](many-clients.md)
- [Membership: who coordinates, when a host is dead, and where its shards go](membership.md)
- [Tasks: a log makes a retry the same run](tasks.md)
- [How a task's log knows its work](work-marks.md)
- [A task that has begun ends only by its outcome, or by name](begun-tasks.md)
- [The end of a run changes nothing that the task sees](ends-of-runs.md)
- [Keys of regions that never joined](unknown-regions.md)
- [Effects: letters, reminders and deletion live in the header](effects.md)
- [Watching: a standing query, and a mark that the watcher keeps](watching.md)
- [Idle players: leases for watches and presence](watch-leases.md)
- [Silence counts only while Tern listens](listening.md)
- [Handshakes are admitted before they are paid for](handshakes.md)
- [Dated calls](dated-calls.md)
- [The region's clock](region-clock.md)
- [Checking the directory after a cold start](directory-check.md)
- [A directory that bears any two machines](directory-members.md)
- [Fencing a region before it is replaced](fence.md)
- [One way back in time](one-way-back.md)
- [Unfinished tasks: the shard sees them to their end](unfinished-tasks.md)
- [What a tentative answer waits for](neighbour-memory.md)
- [Credit, receipt and the throttle](credit.md)
- [Results are stored where they are wanted](results-ahead.md)
- [A backlog's results are written once](results-written-once.md)
- [One link for all actors](link-flow.md)
- [A lobby keeps nothing for each player](pooled-updates.md)
- [Going round a cut link](detours.md)
- [Finding actors and taking backups while a region is away](absent-regions.md)
- [Trades](trades.md)
- [The standby's protocol](standby.md)
- [Replacing a standby without giving up the old one](standby-succession.md)
- [A task's step abroad waits at its receiver](early-messages.md)
- [A record for each player, and not for each update](numbered-keys.md)

## Storage

- [The store](store.md)
- [The Raft log, and the cost of a round](raft-log.md)
- [What the store costs: disk, stalls, catching up, and CPU](store-costs.md)
- [The guard for a returning replica, and elections](replica-guard.md)
- [Disks that rot, fill and fail: parity, scrubbing and last copies](disks.md)
- [The other regions as witnesses of a store](witnesses.md)
- [A commit waits for its witnesses](witnessed-commits.md)
- [Identities, founding on purpose, and accepting a loss](identity.md)
- [PostgreSQL as a second store](postgres.md)
- [Backup, restore and upgrades](recovery.md)
- [What a restore must not believe](restore-eras.md)
- [A backup as one cut](consistent-cut.md)
- [A whole backup is restored as a power cut](restore-as-power-cut.md)
- [No number is used twice](number-floors.md)
- [No remedy destroys the last copy, or forks an actor](remedies.md)
- [The last copies](last-copies.md)
- [An epoch bears its owner's token](epoch-tokens.md)
- [Cold starts](cold-start.md)
- [Two bad disks in one group](two-bad-disks.md)
- [A restart while a member is away](last-run.md)
- [Reading and exporting states](export.md)
- [The change feed](change-feed.md)
- [Erasing an actor](erasure.md)
- [Incremental backups](incremental-backups.md)
- [A spare follower](spare-follower.md)
- [Shipping logs to a standby, on real nodes](standby-shipping.md)
- [A standby logs, and one replica folds](late-folding.md)
- [What is shipped when a holder is behind](catching-up.md)
- [One pruned run, and a sequencer that is heard past the gate](pruned-runs.md)
- [How a loop learns what the standby holds](standby-positions.md)
- [Store groups grow with the region](store-growth.md)
- [Writing and reading each byte fewer times](bytes-at-home.md)

## Speed, and speed under faults

- [The hops of a call](commit-hops.md)
- [What a beat costs](cost-of-a-beat.md)
- [Every timing beside the last release](timings.md)
- [The beat between machines](far-beat.md)
- [One working loop a node, and spares](spare-loops.md), which was taken out
- [Loading: a new name in one read of memory](loading.md)
- [The four runs that collapsed, again](limits-at-scale.md)
- [Full gateways, and the peak as players make it](full-gateways.md)
- [Restate, on the same machine](restate.md)
- [Where the time goes at full size](where-time-goes.md)
- [The baseline](baseline.md)
- [The tail: why 5% of calls were late when the CPU was mostly idle](tail-latency.md)
- [The peak: what a call costs when each node sees few](peak.md)
- [The hot lobby, the hot player, and the size of an idle actor](hot-lobby.md)
- [Large saves that do not hold up a group](staged-saves.md)
- [The garbage collector: G1](collector.md)
- [The transport](transport.md)
- [Overload and slow storage](overload.md)
- [What `/readyz` means](readiness.md)
- [Failover under load: which misses were real](failover.md)
- [Moving shards without making calls late](moving-shards.md)
- [A node that returns, and a rolling restart](returning-nodes.md)
- [What a failover waits for](failover-waits.md)
- [A shard that changes hosts warm: preloading, a standby, or neither](warm-takeover.md)
- [Two seconds: why answers were late](two-seconds.md)
- [Runs on many machines](scale.md)
- [At full size: distant replicas, a follower that falls behind, and the runs on five sites](full-size.md)
- [What the correctness work cost](cost-of-correctness.md)
- [A second profile of the peak: needless collections, and the pace of a hot state](peak-profile.md)
- [The peak and the lobby against earlier releases](half-length-runs.md)
- [The path of a call on its host's loop](call-path.md)
- [A busy host dozes between beats](dozing.md)
- [What a loaded region costs before it serves anything](commit-path.md)
- [The JIT: a trained cache, and flags that did not help](jit.md)
- [Moving shards only on demand](moving-on-demand.md)
- [Runs of updates](runs.md)
- [A copy with millions of updates queued](long-backlogs.md)
- [One commit at home](home-commit.md)
- [The pace of a leave](leave-pace.md)
- [Results of the builds up to 5bddda89](earlier-results.md)
- [The lobby's drain at full size](full-size-drain.md)
- [The lobby at full size](full-size-lobby.md)
- [What things were measured to cost](measured-costs.md)
- [Idle copies are not woken](idle-copies.md)
- [Marks in turns](marks-in-turns.md)
- [One round a beat](one-round-a-beat.md)
- [Real players in the bench](real-players.md)
- [Five sites, and half of a thousand machines](thousand-machines.md)
- [Less inlining, and huge pages: neither is in use](inlining-and-huge-pages.md)
- [A second trial, from the documents alone](second-trial.md)
- [Shards follow capacity](mixed-machines.md)
- [Work leaves a slow machine](slow-machines.md)
- [Where a shard is hosted, beside its group](hosts-and-leaders.md)
- [What a task, a move and a waiting actor cost](cost-of-a-task.md)
- [Built, and not landed](unlanded.md)
- [What the fixes since 77c1a9ed cost](cost-of-format-7.md)

## Writing and running actors

- [What a task is told of failures](task-failures.md)
- [The server starts work, and a task sleeps](server-tasks.md)
- [A library of game parts](game-parts.md)
- [Encoding an actor's state](state-encoding.md)
- [Schemas: a stored name never changes, and a save can be read](schemas.md)
- [Counting what a drop would lose](counting-drops.md)
- [The first build after an upgrade of Tern](first-build.md)
- [Why every rejection is undone](clean-rejections.md)
- [Code that exhausts the heap](heap.md)
- [One budget for all that a host holds](memory-budget.md)
- [Runaway code: woven checks, and force as the last resort](runaway-code.md)
- [A test kit and a first project](test-kit.md)
- [Security: judged at the door, and what TLS costs](security.md)
- [Fair shares: limits that come before the work](fair-shares.md)
- [Many sockets, and many keys](many-sockets.md)
- [What a player's socket costs](sockets-again.md)
- [Keys at a region's scale](key-sweeps.md)
- [Sight: sampling on the host, gathering on demand](sight.md)
- [Quarantine: whom to ban when runs keep being stopped](quarantine.md)
- [The launcher and the build](build.md)
- [Objects that are held twice, and collections that a load replaces](objects-held-twice.md)
- [Values that stored bytes lack](missing-values.md)
- [Tying each token key to an issuer and its roles](token-keys.md)
- [Ordinary Java types](ordinary-types.md)
- [Ticks, events and presence](matches.md)
- [The C# client](csharp-client.md)
- [Leaderboards](leaderboards.md)
- [Living in a project](living-in-a-project.md)
- [Migrating a field](migrations.md)

## Finding out what is wrong

- [Bugs](bugs.md), and [the later ones, fixed and open, with a page each](bugs/README.md)
- [Making a bug in an actor visible](visible-bugs.md)
- [The simulator](simulator.md)
- [The store in the simulator](store-simulator.md)
- [What the seeds did not see, and checks in the code](blind-spots.md)
- [A second look: the directory, shared actors' tasks, rotation and the doors](second-look.md)
- [Testing the tests with planted bugs](planted-bugs.md)
- [The local cluster: faults that are real enough to trust](local-cluster.md)
- [Checking every answer at two million calls a second](checker.md)
- [Why a call was late: stalls and a control](late-calls.md)
- [The four workloads on one large machine](one-machine.md)
- [The runs of the check of the promises](promise-runs.md)
- [A game rebuilt from the archive](second-studio.md)
- [Quick tests](quick-tests.md)
- [Replaced tests, and fixes that are left to try](replaced-tests.md)
- [Moving the audit into the check of the promises](audit-move.md)
