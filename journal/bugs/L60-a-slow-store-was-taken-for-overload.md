# L60. A sequencer's slow store was taken for overload

It came with the fix of [L4](L4-backlogs-grew-on-healthy-links.md).

**Showed** `lobby.toml` at 0.05 missed rule 8 in three runs of three. About 40,000 of sydney's updates failed while virginia's disks were slow (promise 5).

**Cause** A verdict waits for several commits in a row. With syncs of up to 3 s, verdicts kept coming, each over 2.5 s old, which is what `BacklogThrottle` takes for a sequencer that cannot keep up.

**Fix** Each push says how long its sequencer's commits take. A backlog may be older by 16 times what they take beyond half a second, and by 16 s at most. That runs out at half the speed of time.
The first half second excuses nothing, since an overloaded sequencer can cause as much. The region's own store now counts in the same way, where any commits of over 100 ms had switched the throttle off.

**Test** `CostlyOrderingTest#aRegionRefusesNothingWhileItsSequencersStoreIsSlow`, in which 1,986 of 5,600 updates were refused before. `#aBacklogStaysBoundedThoughItsSequencersStoreStaysSlow` guards the other side.
At that scale, [rule 8 held in three runs of three](../earlier-results.md#speed). At 0.5, where the hosts are overloaded, it does not.

**Cost** A push has one more field. A region that outruns a sequencer with a slow store builds a backlog of up to 18.5 s before it is slowed.

**Attacked** By reading only. The excuse is capped and runs out, so a backlog stays bounded. The refusals at 0.5 are [L63](L63-the-hot-lobby-refuses-millions.md).

**Found by** A developer, in runs of the lobby workload.
