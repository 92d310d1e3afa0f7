# Views that do not go back

A copy used to show a heavy push, and give its verdicts, up to 0.6 s before saving it. If its host then died inside a partition, the next
host showed an older state for as long as the partition lasted: a client with 200 verdicts read 0 (B5 in [the list of bugs](bugs.md)).

| option | why not, or why |
| --- | --- |
| Only let the client say which version it has seen | A cut-off copy could do nothing but refuse, for the whole partition. HTTP callers would get nothing by default. |
| Hold each answer until the state beneath it is saved | Tentative answers of a busy actor would wait for the store. |
| Save state and verdicts together, and then tell | Every result would be written, which [the hot lobby](hot-lobby.md) had got rid of. |
| Write each push to the store before taking it | Twice the commits for every lukewarm copy. |
| **Keep two states, and show the one that is saved** | No answer waits, and a light push is still one save. |

For a heavy push the state is saved first. Its verdicts are then given, and saved with the next state. So a stored copy may contain updates
that are still in its journal, and the tentative view skips those. *Since [M19](bugs/M19-a-receipt-goes-back-to-tentative.md), no verdict is given before it is saved.*

The cost is delay. A busy copy saves every 400 ms, so its views and verdicts come up to that much later. It was measured, and shortened for smaller states, [later](peak-profile.md).

## What saving first cannot do

A `latest` read can tell a client more than its region has. And a store that stalls must not keep confirmed updates from being seen, so after
1.2 s a state is shown unsaved. If the host then dies and the region is cut off as well, nothing in the region has that state.

So a client also remembers what it was told, and passes over a confirmed view that is older. That needs nothing of the host or the wire: it asks
again, and in the end asks the sequencer. The tentative view is served whatever its version, because promise 5 comes first. We did not make a view with
tentative updates in it wait at all. A busy copy rebases in the background, so its view is always behind the last verdict, and every read would wait.
