# K10. A region that was declared lost, but is only cut off, goes on confirming

**Fixed.** `tern vouch` [is gone](../remedies.md), and `--not-lost` with it. A fence that lies is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids), which `FencingTest` shows.

**Showed** A cut-off region was declared lost, and its actors were restored elsewhere. Both sides then confirmed updates of one actor. Those of the cut-off side never reached the cluster.
It took an operator who ran `tern lose --accept-data-loss` without the runbook's first step, which was to keep clients away from the region.

**Cause** A region confirms by its own store alone, and no word of its loss can reach it.

**Tried** A lease of 10 minutes from the directory, without which a host refused every call of an actor that it owned, and a restore that waited 11 minutes. The marked case then passed.
But a region that was merely cut off stopped confirming after 10 minutes, or at once if it restarted (`aRegionThatIsOnlyCutOffGoesOnConfirming` failed, and so did `SilentDirectoryTest`).
By the same rule, 10 minutes without the directory's majority would stop every region. The lease was taken out: it made an ordinary partition break a promise, to guard against one mistake of an operator's.

**Why no fix keeps all the promises** Tern promised these three things, besides the one that is broken:

1. A region that is cut off serves the actors that it owns, and their updates wait for no other region.
2. A region that is destroyed can be declared lost, and its actors restored.
3. Nothing that is confirmed depends on any clock.

Take three runs, which are the same until the west falls silent. In A it is cut off, and nothing more happens. In B it is cut off, declared lost and restored. In C it is destroyed, declared lost and restored.
The other regions and the operator's commands receive the same in B and C. By 2 they confirm an update of a restored actor in C, at some time, and so they do in B.
The west receives the same in A and B. By 1 it confirms an update of that actor after that time in A, and so it does in B. Then B has two activations that both commit.

So a fix must give up 1 or 2, wherever it is put: a check in `tern lose` or `tern restore` that stops B stops C as well, for good.
A lease gives up 1 for long cuts only, and gives up 3 besides. Nor does it end the bug. Let the west's machines be suspended in B, with their clocks, until the restore is over: they wake with time left on the lease, and confirm.
Without a clock, the west must hear from the majority of the directory between each call and its answer. Every update would then cross an ocean, and any partition would stop a region's own actors.
Only something outside Tern, such as stopping the west's machines, tells B from C.

**Fix** Tern gives up 2 for a region that cannot be stopped: `tern lose` has the region [powered off](../fence.md), or refuses. One that starts again confirms nothing,
and `tern vouch` asks the directory first. What the cut-off side confirmed until then is on its disks, and `tern backup --stopped` [reads those](S9-the-third-disk-is-useless.md).

**Test** `FencingTest#aRegionThatIsOnlyCutOffConfirmsNothingOnceItsActorsLiveElsewhere` is run B. It was marked as failing, and passes. `aRegionThatIsOnlyCutOffGoesOnConfirming` is run A.
`FenceIT` does it with real processes, and the recovery seeds check it.

**Attacked** By reading. None of the five promises asks a cut-off region to confirm, so they alone would allow a fix; it is 1 and 3 that forbid it. A region that
[restarts while cut off](K7-disks-that-go-back-together.md) does confirm nothing, but a restart is an event that it can see, and there is none in B.

**Attacked again** By reading. The three runs hold, and 1 and 2 alone make the proof. It shows that promises conflict, and not that the fork cannot be prevented: asking the directory at each call would do that, at the price of 1.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
