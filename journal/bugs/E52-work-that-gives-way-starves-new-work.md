# E52. On busy cores, blocking work that gave way still starved new work

**Showed** `BlockingRunTest#workThatSpinsOnEveryCoreHoldsUpNoOtherWork` failed now and then: trivial work had not begun after 30 s. With eight copies on eight busy cores, two failed.

**Cause** Work that computes gave way by sleeping for 1 ms. A carrier stays with one queue for as long as that has work, and on busy cores the queue of those that had woken was never empty.

**Fix** While any work waits for a carrier, such work sleeps again, twice as long each time, up to 128 ms.

**Test** The same test, unchanged. Under that load it then passed 48 times of 48.

**Cost** While carriers are short, work that computes may pause for a quarter of a second at each turn.

**Attacked** By reading only, which found nothing.

**Found by** A developer, from a failed run of the tests.
