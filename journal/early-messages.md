# A task's step abroad waits at its receiver

## The problem

[Nothing leaves a region before its cause is stored.](standby.md) So a task's update abroad took three round trips: its own, and one to each side's standby, each after up to 50 ms of gathering.
Three such steps [outlasted a call](bugs/P-17-standbys-make-a-task-run-out-of-time.md). And the peak gives a task that pays a player abroad 80 ms and two round trips, which no near pair of regions could meet:
in a run of three regions, 28% of Virginia's were on time.

## The design

The rule is only that nothing *takes effect* abroad before its cause is stored. So the message may travel meanwhile.

1. The sender's gate holds the message's place. It sends the message at once, with a ticket and the groups that it waits for. The receiver's `EarlyInbox` holds it unread.
2. The sender asks each such group's leader to hurry. That ships at once what has not left, and sends the standby a `StoredNotice` behind the span.
3. Once the standby has answered a span with that position, unsealed and under that term, it tells the receiver.
4. The receiver reads the message once every group has been told. When the sender's own gate opens, that sends a short release, and the receiver reads the message if it still holds it.
5. An inbox that is full hands its oldest message back. That then waits at the sender's gate, and the sender sends none early for a second.

So a message takes the way from its sender through the standby to its receiver, where it took the way to the standby, back, and then to the receiver.

**It is safe** because a leader passes a notice on only where the standby's answer would count at the leader: the standby is of its history, no holder has gone back, and no successor or later revision is in play.
What the standby logged before its seal is in every promotion's cut, if all its needs are, and a message's needs are a whole cut. The spare gives no notices.

**Nothing depends on it.** Every step may be lost, and the inbox may forget. That costs the gain, or loses a message as a broken connection does. None is ever repeated.

It is used for forwarded calls and their answers, of up to 16 KiB and 32 at a time from a host, and not while the standby is late.

## The options

| design | why not |
| --- | --- |
| Every gated message leaves early, and each span names the hosts that wait | Copies and sequencers always have something at the gate. Each span of each group would then wake every host of every other region. |
| The standby tells the receiver its position, and the receiver keeps a vector for each region | A promoted site's later term would cover the old site's lost tail, and a store that went back would use positions again. A ticket needs neither rule. |
| The sender's word is the whole message again | That was the first design. An inbox that forgot read a call twice, and [a refused call was applied](bugs/A10609-a-refused-call-was-applied.md). |
| The same, and the inbox keeps each ticket for the call's deadline | A receiver that is paused for longer, or restarts, still reads it twice. |
| The message itself travels through the standby | It needs every group's part in one place there. |
| The receiver asks the standby | That is a round trip more, unless the standby is in its own region. |
| Ship at once whenever any output waits | Under load one always does, so that is only a shorter gap, and [the cost is in the rounds](standby-shipping.md#what-it-costs). |

## What it gains

`TaskAbroadTest` has a task of three steps called from abroad, in virtual time, at twelve draws of distances from 70 to 250 ms. Two steps are on a single-instance actor, and one on a multi-instance one.

| standbys | took | in doubt after 1.5 s |
| --- | --- | --- |
| none | 363 to 992 ms | 0 |
| waiting at the sender, before standbys were spread | 917 ms or more | 5 |
| waiting at the receiver | 638 ms or more | 2 |

**Left.** A step on a multi-instance actor travels in its copy's batches and its sequencer's pushes, which wait as before. So do moves.
And no message can be sooner than the way through its standby, which [spreading](standby-shipping.md#spreading-and-giving-way) lengthens.
