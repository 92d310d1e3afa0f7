# W5704. A query that a late node gave up was in doubt

**Fixed.**

**Showed** A query, or a question about a receipt, was told `in_doubt`, and to retry with a key that it did not have.

**Fix** Both are refused as overloaded, since they change nothing.

**Test** `LateCallsTest#onlyAnUpdateThatIsGivenUpIsInDoubt` and `#aCallOverASocketIsGivenUpInTimeLikeAnyOther`.
