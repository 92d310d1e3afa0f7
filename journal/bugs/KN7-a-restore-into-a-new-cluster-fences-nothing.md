# KN7. A restore into a new cluster fences nothing

**Fixed** as far as can be. A cluster that is started again is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Found by** A reading of the project's own records.

**Showed** A restore into a new cluster fences nothing, so both clusters confirm if the old one is left running; a promotion by lease likewise rests on the old site's clocks.

**Takes** operator; or suspended clocks, with a lease. **Evidence** reading.

**Fix** `tern restore` into a new cluster refuses until it is told `--fence-old-cluster` or `--without-fence`. It fences only after all its checks. Fencing unasked was rejected, since a rehearsal would then power off the live cluster.

**Left** Old machines that are started again after the fence, a region that joined after the latest backup, and a lease on suspended clocks. `tern up --restore`, which makes a copy on one machine, fences nothing.

**Test** `RestoreQuestionsTest`.

**Test of the limit** `FencingTest#aClusterThatIsFencedForItsRestoreIsOffUntilSomebodyStartsItAgain`.
