# Replacing a standby without giving up the old one

## The problem

Every change of holders began a new [term](standby.md#closing-the-gate), which cannot be promoted until it is ready. So a standby that left took away all protection for a whole fill, which is an hour for 100 GB in a group, though its copy was whole.

## The successor

Only the last of these was kept.

| design | why not |
| --- | --- |
| Promote from the old term while the new one fills | Effects leave without waiting meanwhile, so letters would be doubled and moved actors forked. |
| Restore from the old standby, as from a backup | Marked updates would be kept, but gold would not be conserved. A fill in place also destroys that copy. |
| Fill a successor in the old term, and then raise the term ([built](unlanded-standby-succession.diff)) | It leaves some seconds with no protection. With three regions it leaves the whole fill, since the spare cannot be filled. |
| **Change the holders within the term** | The gate never opens. It needs a way to stop leaders that have not heard. |

The plan has a *revision*, and a vector has a place for it after the last group.

1. The topology names a successor. Each leader fills and feeds it, and nothing rests on it.
2. Once it has caught up in every group, an empty commit brings the revision into each.
3. A leader that has applied that commit counts an entry as stored only if the successor holds it, as well as the standby or the spare. One whose own plan is older counts nothing.
4. Once the successor holds that commit in every group, it holds all that was ever stored. The topology makes it the standby, beside a new spare.

A promotion and step 4 are each a compare-and-set of the topology, and either set of holders is whole when they race. The revision travels in the log because any later leader must see it, whatever topology its node has.
To add a spare, or to drop a successor, takes only a new revision: a leader that has not heard counts less, never more.

## Three regions

A region keeps one guest store for another, since an address names only the region. So the spare cannot be filled while it is the spare.
The standby is first made its own successor, which sheds the spare by the same four steps. That is also how a spare is replaced. Two roles in one guest store would have changed what its log means.

So with three regions, a standby that is out of reach cannot be succeeded. `EffectsIT` found that, by having a region leave behind a cut with no detour.
To give the standby up then would have put the bug back for that case. A spare is never promoted, so its guest store could bear another name than its region's, and run beside a successor. That was not built.
Nor was having the leaver seal both holders, which would hold up effects abroad for a whole fill. Instead [the other holder passes the log on](bugs/R2102-a-standby-out-of-reach-cannot-leave.md) to a standby that leaves.

## When the log has outrun the standby

If the spare has what the standby lacks, the leader relays that, and nothing is filled. If both are outrun, as after a very long cut, neither can take the commit of step 2.
A third region is then filled. With none, both are sealed as in a promotion, the standby is given the spare's tail, and the spare's region is filled. The sealed standby can be promoted meanwhile.

## What it costs

While no holder takes the log, a region can keep its standby or send effects abroad, but not both: a promotion would take back the cause of an effect that has left.
A build with any `@Survives` method keeps the standby. Its letters, moves and verdicts for other regions then wait until a holder is back or a successor is filled, where they had waited 5 s, or 30 s for slow holders.
With little data that is still under 5 s of virtual time in `StandbyTest`. It was 5.6 s until a successor was named after 1.5 s of silence instead of 2.2. It is now 1.1 s while a third region is plainly heard. That is harmless when it is wrong, since nothing is given up.
A build with no mark has a new term begun instead, as before. `tern standby off` ends the wait in either.

A leader reads its group's vector once for each answer that advances what is stored. That was not measured.
