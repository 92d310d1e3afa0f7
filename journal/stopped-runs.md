# Stopped runs: only the owner or the sequencer decides

## The problem

A server stops actor code that spins, blocks or takes too much memory, and `RunStopped` then comes out of the call.
Unlike an exception, a stop does not follow from the state and the arguments. One host may stop a run that another finishes,
and the same host may stop the second run of an update that it finished before. Each stop has also held the loop for a long time.

`LiveState` would have taken it for an exception. Reading the code showed what would follow. A stop while an undo ran good updates
again would leave a copy's view without them. A stop while decoding would make a sequencer reject the updates that came next.
A stop while saving would be reported as a state that is too large. A copy would run the same update again in every rebase.

## The design

**A stop spoils the `LiveState`.** It drops its object, records a `StopCause` that says what was running, and from then on refuses to run or save anything.
Nobody has to remember to undo, because there is no way to get bytes out of it.

| Where | What follows |
| --- | --- |
| An owner's update, hook, query, letter, reminder or timer (`ReplayingRunner`) | The state is dropped. Those before it in the turn run again from the saved state, it is rejected without running, and the rest are refused. The rejection is committed like any other outcome. A watch ends with its query's rejection. |
| A sequencer's update, on the loop or in a stint (`SuspectUpdates`) | All unsaved verdicts are taken back, and their batches return to the inboxes. The verdict is noted by region and position. After 50 ms the ordering starts again, and saves what precedes the batch first, so that a stream of poison cannot keep anything from being saved. |
| A copy's first run of an update (`TentativeView`) | The update is accepted with an objection and goes to the sequencer. The view goes back to its checkpoint and redo log. The copy does not run the update again. |
| A rebase, or a journal that is read back | The new view is given up and the old one serves on. With no old one, tentative calls are refused meanwhile. After two stops of one update, the old view stays until the sequencer has decided that update. Only a copy with no old view leaves it out. |
| An undo | Nobody is blamed. An owner runs the updates again and saves after each, which needs no undo. A sequencer tries once more before it does that. |
| Decoding | Nobody is blamed and the stored bytes stay. Calls are refused, and accepted updates wait. |
| Saving | As for an undo. An update is rejected only if saving was stopped before and is stopped again for that update alone. |
| A task | It is rejected as if it had thrown. If that keeps it from repeating the calls in its log, the attempt ends in doubt instead. |

A copy never runs confirmed updates, since it [follows by deltas](sequencing.md) of bytes, and a stored tail is made of deltas too. No stop can touch either.

After any stop the actor pauses (`StoppedRuns`), so the loop's other actors get their turns. A stop with a culprit pauses it for 2 ms.
One with none leaves its cause in place, so each in a row makes the pause eight times as long, up to 30 s.
`StoppedRuns.convicted` is the one place that hears of each rejection.

## What we weighed

- **Undo in place and carry on with the batch.** This is what an exception gets. The undo can itself be stopped, and a batch with hundreds of poisoned updates would hold the loop for hundreds of stops.
- **Resume a batch in the middle.** It would spare running the batch's good updates again for each poisoned one. But a page of verdicts, a stint and the shared keys all work on whole batches. We did not build it, and did not measure the repeated work.

## How it is tested

A fifth of the seeds deal stops (`StopInjector`). Some updates are stopped in every run. Others are stopped by chance, as are decodings and saves.

Our first dealer also stopped innocent updates in the run that decides them. The owner rightly rejected them, and the `Linearizable` check failed those seeds.
We did not teach the check an excuse. The dealer now spares that one run, so the unchanged check proves that no other stop rejects an innocent update.
`StoppedRunTest` covers the rest: queries, tasks, letters, restarts, and a hundred poisoned updates from a region that was cut off.

## What it does not do

- The calls that a task had asked for in the step that was stopped are still made, as they are when a task throws.
- An innocent update that is stopped in its first run at a copy, or twice as its journal is read back, is missing from that copy's tentative view until it is confirmed.
  In the first case its caller was given an objection. In the second it may have been given a result. To refuse instead would let one poisoned update close the actor for as long as its region is cut off.
- The journal does not record stops. A copy that is loaded meets each poisoned update in it twice more, and refuses tentative calls until then.
  From the third such update on, the rests between those stops grow to 1.6 s, to spare the loop. So a journal with hundreds of them closes the tentative view for minutes, or until the sequencer has decided them.
