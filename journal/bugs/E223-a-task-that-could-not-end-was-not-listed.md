# E223. A task whose receiver had forgotten its update was not listed

**Showed** In the simulator, a task's region was down for weeks. The receiver then answered that the update's outcome was gone. The task took that for a passing failure, and ran every 30 s with no word to the operator, until its own clock gave it up after three and a half days.

**Found by** running the cases of `UnheardUpdateTest` with the task's mark left on.

**Fix** Such an answer now reaches the run, where its caller used to put a general doubt in its place. It ends the run as a fault, so the task is listed after three.

**Test** `UnattendedUpdateTest#itIsListedAndPaysNothingAgainAfterAHiddenOutageOfWeeks` failed before.
