# A10608. Blocking work was done twice with no fault

**Fixed.**

**Found by** a test of tasks from outside, on real processes. Reading then found two more ways in which a run could end with work under way.

**Showed** A task sent 16 parcels in turn, of 13 s each. The one under way at three minutes was sent twice.

**Cause** A run ends after three minutes, and the ending of its work then reached nobody.

**Fix** Work belongs to the task until its ending is logged (`StartedWork`), however its run ends. The next run takes it over. See [the rule](../ends-of-runs.md).

**Cost** A result stays in memory until it is logged.

**Test** `TaskRacesTest`.
