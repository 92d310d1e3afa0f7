# D161. Code from before a drop was admitted after an upgrade of Tern

**Showed** Under the earlier release, one build moved gold to coins, and the next dropped it. Under this one, the code from before the move was compiled again and admitted. It confirmed a balance of 0, and what it earned was lost.

**Found by** two testers, each on real processes.

**Cause** [U42](U42-old-code-built-again-passed-for-new.md)'s check looked for builds under this release's fingerprint alone.

**Fix** It looks under those of the earlier releases too.

**Test** `SchemaHistoryTest#codeFromBeforeADropIsRefusedThoughAnEarlierReleaseRecordedItsSchema` fails without the fix. The script that found it passed afterwards.

**Cost** Every build must be compiled again for this release, so none can go back across a drop if it ran only under an earlier one.

**Attacked** Both first cases were run again on real processes, from clusters of `5699c756`, and the old code was refused in each. The upgrade to a build that drops the field was still admitted, with the value intact.
