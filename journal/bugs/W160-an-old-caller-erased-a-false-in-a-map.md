# W160. An old caller erased a false or a zero in a map

**Showed** An update put a component of its argument in a map. A call that left the component out was confirmed, and put null in the place of `false`.

**Found by** a tester, on real processes.

**Cause** [W103](W103-a-letter-erased-a-false.md)'s fix counted presence only for fields.

**Fix** Each item of a collection that is present counts too. A record counts only by its fields, since [K11](K11-old-caller-erased-a-component.md) lets an old caller remove one.

**Test** The three cases of `OlderCallTest#orLiesInAMap` fail without the fix. The script that found it passed afterwards.

**Cost** Such a call is rejected.

**Attacked on real processes** A JSON caller left out a component whose `false` lay in a map, a list, a set, an `Optional`, a list in a map, or a record in a map, or whose absence removed the entry. All seven calls were rejected, and the `false` stayed.
