# Keys of regions that never joined

**The problem.** A minted key names its birth region by number, and anyone can type `~999~x`. A copy accepted an update to it and waited
for ever for a sequencer, which kept its region from leaving. A letter to it was tried every three seconds for ever. `UnknownRegionTest` shows both on the old code.

The trap is that a host cannot tell such a key from a true one. Its topology may be old, and the region may have joined while it was cut off.
Nor can anyone say that the key will never be valid, because numbers are given out in turn.

These options were reasoned through, and the last was built.

| option | why not |
| --- | --- |
| Answer *invalid* if the host's topology lacks the region | A cut-off region would reject true keys, and the answer would turn false once the region joined. |
| Treat the key as a plain name, and claim it | The region that later gets the number creates its keys with no claim, so the actor would fork. |
| Put a secret of the region into its keys | Telling a minted key from a name would then need the topology, everywhere that a key is read. |
| Park such letters until the topology changes | It costs no CPU, but the gold in them is gone, and they fill their sender's mailbag for good. |
| **Refuse calls, and return letters after asking the directory** | Chosen. |

A call is *refused*, which is always true and promises nothing of later attempts. Single-instance actors already were.

Refusing at once was too quick (seed 11075949). A region had only just joined, an update was refused, its client's next was taken, and the repeat of the first was
then overtaken with no fault. So `UnknownRegions` holds the calls to a copy, in order, for up to a second while it reads the directory. If the answer is no, or does not come,
it refuses that region's keys at once for two seconds, so that a call's retries do not wait until its deadline.

A letter has no caller to refuse, and its update is already confirmed. So its host reads the topology linearizably, after the letter was sent.
If the region has not joined by then, no earlier attempt can have been delivered. The letter counts as rejected, and its `orElse` is sent. That is
a verdict on one letter and not on the key: a later letter, sent when the region has joined, is delivered. While the directory is out of reach the letter waits.
Each event loop makes at most four such reads a second, however many letters wait.
