# K223. An update that was refused for its date was applied after a later one

**Fixed.** No release had it.

**Showed** A socket sends an update whose `keyDate` is too far ahead, and then another. The first is refused, sent again, and applied after the second. That breaks [submission order](../../docs/promises.md#submission-order).
The TypeScript client did just this whenever its device's clock was set over five minutes ahead.

**Cause** The date was judged before the key was given its place in the socket's stream.

**Fix** The place comes first. That alone would have had such a device's updates rejected as overtaken. So the client now holds its calls when its two clocks part by 30 s, until the node has told the time again.

It also counted that time from when it read the answer. An answer that waited while the device slept then dated new calls before the sleep, and they could end in doubt. It now counts from the question.

**Test** `SocketTest#soIsOneThatWasRefusedForItsDate`, and three cases of `scripted.test.ts`, fail without it.

**Found by** A review of [dated calls](../dated-calls.md).
