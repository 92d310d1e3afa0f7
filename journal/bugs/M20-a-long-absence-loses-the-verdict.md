# M20. A client that was away for 20 minutes never hears its verdict

**Shows** An update is confirmed while its Java client is cut off for 25 minutes. The client is then told *in doubt*, and nothing can settle that (promise 5).

**Cause** A copy closes a client's account after 20 minutes, even if it never took its verdicts.

**Fix** Not tried yet. Keep such an account for a week, without results and outside the header. No design can keep it for ever.

**Test** `ExceptionsAtCopiesTest#aClientThatWasAwayForLongStillHearsItsVerdict` is expected to fail.
