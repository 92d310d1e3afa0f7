# K222. A request with no date was applied after it had lain in a paused node

**Fixed.** No release had it.

**Showed** A request over plain HTTP is sent to an idle node that is paused. When the node resumes, however much later, the update is applied. After 20 minutes its repeat through another node is forgotten, so it is applied twice.

**Cause** [Dated calls](../dated-calls.md) deleted the guess at pauses, and such a request is dated when it is read. A busy node refused it as late, but an idle one keeps no such timer.

**Fix** The guess is back for undated requests alone, where they are read. `PauseDetector` refuses them for 40 rounds of the loop after a pause of a minute, and for 10 after such a leap of the region's time.
It does not watch the machine's own clock, so one that keeps leaping refuses nothing ([K170](K170-a-clock-that-keeps-leaping-stops-tentative-updates.md)).

The other choice was to date such requests from before the pause. A new call that came just then would be in doubt, where a refusal lets it try again.

**Test** `KeyDatesTest#anUpdateWithNoDateIsRefusedOnceTheTimeHasLeapt` fails without it. `PauseDetectorTest` has the pause.

**Found by** The author of dated calls, who listed it as a limit.
