# W24. A result with millions of escapes overflowed the TypeScript client's stack

**Showed.** A string of four million lines, in a map with numbers for names, threw a `RangeError` in the socket's listener.

**Cause.** `decode` found strings by a pattern that takes stack for each escape. W9's fix sent more answers that way.

**Fix.** Escaped quotes are first written as `\u0022`, so a string is whatever lies between two quotes.

**Test.** "a result with millions of escapes arrives" in `scripted.test.ts` failed without the fix.

**Cost.** One more pass over such an answer; not measured.

**Attacked.** By reading only. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [W9](W9-values-changed-on-the-way.md).
