# The end of a run changes nothing that the task sees

## The problem

A run ends when all its calls have failed, after three minutes, or when it falls asleep. Each sleep and limit had its own timer, which died with the run, and so did the work under way.
The next run came after a pause that knew of no deadline, and told the sleeps that were due in the order asked, ahead of any answer. So with no fault a deadline came a minute late, or beat an answer that was 8 s early, and a parcel was sent twice.

## The rule, and its places

- `TimeLimits` alone tells the time, from one queue (`DueTimes`). Before it tells anything, `StalledCalls` gives each call without an answer one more try.
- `RunCloser.close` alone ends a run. It says how soon something is due, and `RunSchedule` only ever brings a run forward.
- `StartedWork` belongs to the task's mark, and the next run takes it over by number.

## What the first design lacked

**A last try is not enough.** A task awaits a callee that sleeps 20 s, then sleeps 10 s itself, against a deadline of 43 s. If it hears the callee only at the deadline, it loses a race that it should have won by 13 s. Two sleeping callees would likewise be heard in the order of the network.
So a sleeper tells a calling task when it wakes, and the caller asks again then. The time goes in the reason of the answer, which needs no new message. A client is not told, since the end of an auction may be a secret.

**The last try made a new hole.** A deadline that had been told, and had led to no call, was not logged. The next run would have heard the late answer first. So a sleep's answer is now kept when its run ends, as an update's is.

**A run that stays alive retried nothing.** A failed call waited for the run's end, which slow work beside it put off by minutes. Failed calls are now tried again in rounds within the run.
No round begins while only repeats are under way. Calls that fail in turns would else keep the run alive, and the task off the list.

## Options

| option | verdict |
| --- | --- |
| Never end a run that has a deadline | Each waiting task would keep 4 KiB and its actor, and none would be listed as stuck. |
| Let an old run drain its work, and start nothing | A deadline beside slow work would be up to three minutes late. |
| Have a callee wake its caller by a letter | It is exact, but needs a stored address, and a message that outlasts moves. Asking again at a known time needs neither. |

## Costs

A deadline may be 2 s late. A task runs once more for each sleep beside a failing call, and for each callee that wakes. Nothing is stored in another way.

## Test

`TaskRacesTest` draws races of up to four lanes. Each must end after the sum of its legs, within 3 s a leg, and without a crash no work may succeed twice.
