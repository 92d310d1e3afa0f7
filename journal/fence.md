# Fencing a region before it is replaced

`tern vouch`, of which this page tells, [has since been removed](remedies.md).

## The problem

A region confirms by its own store, so no word of its loss can stop one that is cut off. On three real regions, `tern lose` and `tern restore`
behind a cut let one player spend the same 100 gold twice. [K10](bugs/K10-a-lost-region-goes-on-confirming.md) proves that a region cannot both confirm
through any cut and be replaced while it is silent, unless something outside Tern tells a cut from a fire.

## The options

| option | verdict |
| --- | --- |
| A lease from the directory | Tried earlier, and taken out: an ordinary long cut stops the region. It could come back as a choice, for those who can reach nothing of the old site. |
| Tell the operator to stop the machines | That was the runbook's first step. Nothing checked it. |
| The region answers that it has stopped | Not built. `tern lose` refuses a region that answers, which guards against a mistyped name, and such a region can leave and lose nothing. One that answers and cannot leave has lost its store, where it would have had to record the promise. A promotion, which wants the tail of a live region's log, will have a use for it. |
| **A configured program powers it off** | Chosen. It is `RegionFence`, one method. |
| A flag that names the program, or skips it | No. `--fence true` is what everybody would type in a hurry. |

## Powering off once is not enough

The first design was: power off, then write *lost*. Machines come back by themselves, though. A region that has restarted confirms nothing until the others
have answered it, and they refuse only once they have heard of the loss. So the region can come back, be answered, be cut off again, and be replaced.
`FencingTest` does just that, and forks the actor if the second power-off is left out.

Two ways close the gap. Both need a power-off after the loss is written.

- **A cold start reads the directory.** Then every restart of a region would need the directory's majority, to guard against a command that is run once in years.
- **The others are bound first.** Chosen. Every shard of the survivors stores the topology's version, as it does in a restore, and then answers the region on no host.
  With four regions or more a restart spares one answer, so two survivors must be bound. All that answer are.

The first power-off stays, so that a fence which does not work changes nothing. The standing *fencing* lies between the two, since the command may die there: no restore
begins in it, and no namesake joins, whose machines a repeat would power off. The directory and the survivors are tried before anything is powered off.

`tern vouch` ends the wait for answers, so it does read the directory. Where that is out of reach, which is the usual case for it, the operator must add `--not-lost`.
The first build waited for the directory's client to give up, which takes longer than a request may, so the command only ever said that the node was busy. `OldStoreIT` caught that.

## What it costs

With three regions on one busy machine, `tern lose` behind a cut took 14 s, of which 10 are the wait to see that the region does not answer.

The test of the binding at first let its planted bug pass. It looked only after the restore, and by then the region's own replica of the directory had told it.

## The seeds

The recovery seeds used to ignore all that a cut-off region answered. Now its fence fails one time in ten, its machines mostly come back within 20 s, and it must confirm no call that was sent
once the topology allowed a restore. Four fences in ten lie, which keeps the old test of the survivors.

The first rule was too strict, and failed 3 of 56 seeds: a copy in the fenced region repeated the verdict of an update from before the loss. That is as true as a receipt that
has said *confirmed*, and orders nothing new, so it is allowed, as is the copy's confirmed view.
