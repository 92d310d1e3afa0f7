# U910b. Widening a number ended a TypeScript or C# follower of events

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** An old node could not read one event. The follower asked for what it had missed, was told `in_doubt`, and ended.

**Cause** The followers asked again only after a refusal.

**Fix** They also do after an answer that is in doubt, and so wait for their node's upgrade, as a watch does.

**Test** "waits out events that its node cannot read" in `events.test.ts`. The C# follower's change has no test.
