# Why each limit stays

These are the arguments behind [the exceptions to the promises](../docs/promises.md#what-is-not-promised) and [what is remembered](../docs/limits.md#what-is-remembered-and-for-how-long). To narrow a limit, first find the gap in its argument.

| limit | why |
| --- | --- |
| A tentative update may be lost. | No design can both answer without a disk and have the update on one. |
| A long backlog delays the tentative view. | No design can skip applying the unresolved updates again, because updates need not commute. |
| A view goes on without an update that was stopped. | No design can show the effect of a run that never ended, and to refuse the views instead would break promise 5. A loaded copy could show it only if each write of the journal stored the view too, which Tern does not do. |
| One copy a region rests on the rates of clocks. | No design that answers at once can do without such a clock, for only asking another machine before each answer could. |
| A region that loses most of its nodes refuses its copies. | The rest cannot tell dead nodes from ones that are cut off from them and from the store, and those would be serving, as promise 5 asks. |
| A copy whose journal is only in an absent store is refused. | A view without the journal would break promise 3, and no design can read a journal that it cannot reach. |
| So is one that has neither memory nor a sequencer. | The empty actor would take back what the region has shown. |
| So is a host without its store and half of its region. | No design lets it tell whether it has been replaced. |
| Without the store, a key that may be a repeat is refused. | Accepting it could show an update twice. |
| That is any key, if the shard's keys were not yet read. | No design can know keys that it has not read, though one that stored its filter would read less. |
| Or some, if they outgrow memory. | No design can know more keys than its memory holds. |
| A task is not atomic. | No design could undo its earlier updates, since others may have seen them. |
| Not every task can be finished. | Going on could only guess at what the earlier run did. Under another order of calls it could pay twice, and if a result cannot be read the call was still applied, so the code cannot be told a failure. |
| Outcomes are kept only for a time. | No design can keep them until every client is back, because a client that is away cannot be told from one that is dead. |
| Several regions may accept one key. | Each must accept updates while it is cut off from the others (promise 5). |
