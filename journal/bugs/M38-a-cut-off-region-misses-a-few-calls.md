# M38. A cut-off region fails a few calls that it should serve

**Shows** `./tern audit --quick` misses `serves-during cut frankfurt`. It served 99.49% of 590 calls on `1e696dc5`, and 99.13% of 578 on `3ff5d609`, on a quiet machine.
One run on `675720e5` served all of 583. So one of the fixes between them has probably brought it. No answer was wrong.

**Cause** Not traced. We have not looked at which calls they were.

**Fix** Not tried yet. Keep a run's record with `--out`, and read the reasons of those calls.

**Test** None is marked. The quick audit prints the miss, and [does not fail on it](T5-the-audit-passes-broken-promises.md).
