# One commit at home

An update of a lukewarm guild took four commits even in its sequencer's region: the journal, the sequencer's save, the copy's save, and the deletion of the verdicts.
Each gate guards against the loss of the commit before. But all four write to one shard under one epoch, whose batches are atomic and in order, so there is nothing to guard against.

| option | outcome |
| --- | --- |
| No copy at home, with calls served from the sequencer's state | One save too, but receipts, handovers and a region's leave would each need a second path. Not built. |
| **Pass the same messages within the batch that is being sealed** | Chosen. Either side may decline, and the usual path follows. |

The journal's entry and the page of verdicts are written last, and only if they are still needed. The one new rule is that a copy must not show such a state early, as it may show others when its store is slow.

Three regions of one node each shared four cores. They took 4,800 guild updates, 1,200 lobby seats and 2,000 guild reads a second, on 23,000 shared actors with the peak's sizes and skew. One run each, of one build.

| | µs a call | calls a CPU-second | bytes committed an update | median confirmation |
| --- | --- | --- | --- | --- |
| without | 228 | 4,385 | 1,480 | 19.2 ms |
| with | 204 | 4,910 | 1,120 | 7.4 ms |

We had hoped for far more. An update is still saved 3.05 times: by the sequencer, the home copy and 1.05 far copies. The profile of the loops is flat.
Witness marks were about 13% of it, visits to actors that await an acknowledgement 6%, and waking and resting actors 8%.
Holding back pushes to idle copies was not built: by the peak's skew only about a tenth of guild updates follow another within a second.
