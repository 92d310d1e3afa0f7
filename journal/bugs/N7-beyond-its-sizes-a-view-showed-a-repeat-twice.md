# N7. Beyond stated sizes, a view showed a repeat twice

**Fixed.** It was what [M8](M8-one-key-through-two-regions.md) had left.

**Found by** A review of the stated limits. Reading the code for it found the third way.

**Showed** A key was repeated through a second region, whose tentative view had the update twice until the verdict. There were three ways.

- The copy had missed over 65,536 keys.
- Its host had dropped the key for lack of memory.
- Its last host had shown a state unsaved, and died. The neighbours passed that state on, without its keys.

**Cause** A key that was missing left no trace, so it looked new.

**Fix** [Each of these leaves a trace](../keys-of-other-regions.md#no-key-is-missing-without-a-trace), and a view runs a key only if none covers it. That page has the costs.

**Test** `RepeatsInViewsTest` draws seeds with little room for keys. `MissingKeysTest` has the first way at its real size, and the third. The planted bugs are `N7-…`.
