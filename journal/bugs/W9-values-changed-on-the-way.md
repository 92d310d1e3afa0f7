# W9. Some values changed between the TypeScript client and an actor

**Showed.** NaN was sent as null, and erased a limit. `2 ** 60` was stored as 24 more. An infinite result came as a string. A
ranking with a player called `1337` came with him first, and was saved so.

**Cause.** `JSON.stringify` writes null for what is not finite, and only the shortest digits of a number. JSON has no
infinity. A plain JavaScript object lists names that look like indexes first.

**Fix.** The client writes a large integer exactly. It refuses a number that is not finite, and also an invalid `Date`, a
`Map` and a `Set`, which were sent as null or `{}`. A node escapes the first character of `"NaN"` and the infinities, which
changes nothing for a JSON parser, and the client makes numbers of those. Where a plain object would reorder a map, the
client gives a `Proxy` that keeps the order. So it needs no shapes at run time.

**Test.** The last two tests of `scripted.test.ts` and `JsonCallsTest.aNumberThatIsNotFinite…` failed without the fix. The
script that showed it passes.

**Cost.** `structuredClone` refuses such a proxy. An answer with numbers for names is decoded by the slower way; that was not
measured.

**Attacked.** 200,000 random values with awkward names came back unchanged from `decode` and `encode`. The proxy stood being
frozen, compared, listed and changed, though Node prints it in a plain object's order. `-0` was sent as 0. It is now sent as `-0.0`,
from C# too, and a parameter of a whole type still takes it as 0. Also found were [W22](W22-watch-given-a-value-that-was-not-read.md) and
[W24](W24-many-escapes-overflowed-the-stack.md).

**Found by** The reviewers of `675720e5`.
