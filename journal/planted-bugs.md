# Testing the tests with planted bugs

## The problem

A simulator that passes says little until one knows what it would have caught. On db48508, 2,000 seeds caught 18 of 26 one-line bugs.
The aim was that a seed or a test catches at least 95% of the bugs in the lines that keep the promises.

## Patches, and not a mutation tool

PIT was considered, and not tried. Most conditions in `core` decide pace or size and no answer, so most of its mutants would
survive and each would need a verdict by hand. A patch can also say what a tool cannot: "this message skips the gate".
The price is that a person chooses the lines, and that patches go stale as the code changes.
[`./tern mutate`](../tests/mutation/README.md) compiles only the patched files, so most verdicts take seconds.

## A blind sample

130 one-line bugs were written in one sitting, by reading the shard, outcomes, ownership, the sequencer, copies, letters and the store's
rules and guard. None was run before all were written, and none was dropped or made easier afterwards.

| on 54f78d2 | bugs | share |
| --- | --- | --- |
| caught by one of 2,000 seeds | 93 | 72% |
| caught by a unit test that existed | 11 | 8% |
| **caught at the first try** | **104** | **80%** |
| caught after a new scripted test | 22 | |
| caught by seeds after a new check, in the code or in the simulated store | 2 | |
| argued to be harmless, since something else always covers them | 2 | |

So all 128 that change an answer are now caught. **That is a figure for these bugs, and not an estimate for the next ones.** The tests were
written for the survivors. A second blind sample was not made, and the only unbiased figure is the 80%.

The survivors were not spread evenly. Nearly all needed two rare things at once: a leave and a crash at its seal, a restore and a handover,
a pause of many minutes and a call that was loading its actor, a change of members and a read.

Beside this sample, each bug that was mended has a patch that puts it back. Random seeds catch those for A1 to A4 and A6 to A13,
each within the first 1,100 seeds of a run on 7ae3d1bd, and all but A2 and A9 within the first 100.

## What the survivors showed

- **A check that could not fail.** `AnsweredInTime` allowed an attempt 1,850 ms, but callers give up at 1,700. A host that took twice its
  time passed 2,000 seeds. The limit is now 1,600 ms.
- **A model that was kinder than the store.** The simulated store applied writes that came in a fence check. The real one refuses them.
- **Two real bugs,** found by writing the scripts that were to catch planted ones, and by others at the same time: a pull that hid a
  region's loss, and a receipt that read as lost after a lull. Both are in [the list](bugs.md).

## Wrong guesses

- **A seed that fails anyway catches every bug.** That gave false catches three times, seven at once in one run. The runner now replays each
  catching seed without the patch.
- **A script can stop biting and still pass.** One did when short pages came to be joined, and another when a second defence was added behind
  the one that it tested. Only running its planted bug again showed that.
