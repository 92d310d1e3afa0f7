# X901. One request of any player ended a node

**Fixed.**

**Found by** A test of bad input and limits from outside.

**Showed** A body of 2 MB, `[[1e9999,1e9999,...]]`, for a method that takes a list of `BigInteger`, ended a node of 1 GiB, though no rule allowed the call.

**Cause** The gateway encoded all the arguments, 1.2 GB, before it asked the rules or the limit of 1 MiB.

**Fix**

| where | was | is |
| --- | --- | --- |
| HTTP and WebSocket | The rules came after the encoding. | They come before it, and over HTTP before the parsing. |
| the encoding | It had no bound. | `EncodingLimit` stops it at 1 MiB. |
| exponents | Within that limit, 2 KB of text would still make 1 MiB, for the price of one call. | What numbers beyond 1e308 grow by may add up to 64 KiB. |
| the parsed body | By our count, 2 MiB of brackets make a tree of 100 MB. | A body may have a token for each KiB of heap. They are counted first, with no tree. |
| a run on the Java wire | 255 calls of five bytes each could borrow a key of 1.4 MB, which was decoded for each. | A call borrows no key or caller of over 1 KiB. |
| replies on the Java wire | A client's message of 500,000 was decoded before it was refused. | A message has 4,096 at most. |

An encoder that streams would need no tree. But sizes come before elements, and a union's name may come last, so it would be a second, harder encoder for the sake of heaps under 2 GiB.

**Cost** The rules are asked twice for each call over HTTP or a socket. A call that is both forbidden and malformed gets 403, and no longer 400.

**Test** `JsonLimitsTest`, `RunCodecTest#eachCallWithAnOversizedKeyPaysForIt` and `#endlessRepliesAreMalformed`, and `SecurityIT#theRulesAreAskedBeforeTheArgumentsAreRead` and `#aBodyWhoseTreeWouldFillTheHeapIsRefused`.
