# T4. Planted bugs were caught by nothing, and `./tern mutate` could not pass

Partly fixed.

**Showed** No test and no seed up to 5,000 caught `store-damage-comes-back`, `store-lone-leaver-votes` or `copy-takes-successors-verdicts`. Eighteen other
patches were caught, but named no test that does so.

**Cause** The case for the first cuts the power long after the damage is forgotten, when a later sync has made up for the missing one. The case for the second no longer reached its moment. The third has no test.

**Fix** `MendedDamageTest` cuts the power at once, and catches the first in 9 of its 10 timings. The second is caught again by its old case in `StoreRegressionTest`, which was not changed. Fourteen more patches
now name a test, and one a command. `./tern mutate` tries a patch's test before the seeds.

`copy-takes-successors-verdicts` and `copy-serves-when-deposed` have new cases in `ReplacedHostTest`, `copy-lost-skips-gate` and `copy-repeat-skips-gate` in `RepeatedKeyTest`,
and `archived-between-bequests` in `RepeatedBequestTest`. Each was seen to fail with its patch.

On `5699c756` each patch that names a test was tried on that test, and 183 were caught. Besides the copies' and two of A14, these were not:

| patch | why its test passed | now |
| --- | --- | --- |
| `A12-heir-adopts-no-keys` | The repeat is taken as new, but its verdict is still the first outcome, and only that was looked at. | `InheritedKeyTest` looks at the first answer. |
| `B5-verdicts-before-the-save` | Verdicts wait for the save anyway, so the patch only shows a state early. No case crashed before that state was on its way to the store. | A case in `MonotonicReadTest` holds the save up. |
| `lull-excuses-an-earlier-epoch` | The sequencer is asked about a key, and still knows it. | A case in `ReceiptRecordTest` uses a numbered update. |
| `sequencer-feed-not-marked` | A copy that is called after an outage asks for what it missed. | A case in `RegressionTest` cuts it off before the call. |
| `staged-leftovers-join` | A new epoch deletes the pieces as it opens, and no case depended on reading the joined save back. | The patch takes out both defences, and `StagedSaveTest` has a case. |
| `task-repeats-forgotten-update` | The updates of that test are now kept for as long as their task may repeat them. | It names `OldTaskTest`, where one still ages. |
| `next-in-line-beats-seldom` | A coordinator's lease runs from a word that most have heard, and its successor waits that out. | Harmless. In 240 cuts with the patch, the coordinator doubted itself at least 119 ms before any fence, and 382 ms before a successor could answer. |

`./tern test` now checks that every patch applies, compiles and names a test that exists. `./tern mutate` no longer builds the tree for each patch, runs tests of real processes too,
and counts a test only if it passes without the bug ([how](../quick-tests.md)).

On `9ec13a2f`, 146 of the 215 patches that name a unit test were tried in 21 minutes, on eight busy cores. Their tests caught 140, and three did not apply or compile.
`A5-snapshot-not-renewed`, `B8-failing-replica-forgets` and `call-forwarded-after-long-pause` **passed their tests**. The first two name `DamagedDiskTest`, which had just lost its use of `accept-loss`.
The seeds gave no verdict on the three, because seed 176 failed `BackupIsKept` on that commit with no patch.

Since then the first two are caught again, by `DamagedDiskTest` and `FailingReplicaTest`, and the third has gone with the code that it patched.

**Left** A run of `./tern mutate` to its end. Before that, on `5699c756`: the 111 patches that name no test were not tried again, and nor was the command of `C5-long-refused-pipeline` or the whole of `./tern mutate`. `B1-sent-out-of-turn` was caught only by seeds.
Later fixes can hide a patch from its test, as they did these, and only 21 of the 183 were tried again after the fixes that followed `5699c756`; all 21 were caught.
`thePiecesOfASequencerThatCrashedDoNotJoinTheNextSave` may not test what it says: in the runs of that class that were traced, only copies staged their states.

**Test** Each patch that was given a test here was applied, and that test was seen to fail.

**Found by** The reviewers of `675720e5`.
