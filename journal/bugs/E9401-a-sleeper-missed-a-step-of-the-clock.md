# E9401. A task that slept with its mark missed a step of the clock

**Fixed.** No release had it.

**Found by** two of 500 fresh seeds of `calls`, in which clocks stepped.

**Showed** A task of a multi-instance actor slept past its time by as long as the region's clock had meanwhile been put ahead.

**Cause** Such a task has no header to sleep in. Its shard waited with one timer, which goes by the monotonic clock.

**Fix** `TaskFinisher` looks at the region's clock every five seconds, as the index of alarms does.

**Test** `ServerTasksTest#aSleepEndsOnceAClockThatWasBehindIsSetRight`.
