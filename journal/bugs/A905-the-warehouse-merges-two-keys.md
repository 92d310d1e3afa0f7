# A905. The documented warehouse gave two actors one row

**Fixed.**

**Found by** A test of what Tern is connected to from outside.

**Showed** Two keys differed in U+0000 against U+FFFD. One actor's row got the other's gold, and was deleted with it.

**Cause** `feed.sh` turned U+0000 into U+FFFD, in keys too.

**Fix** It adds the four hex digits, and escapes a real U+FFFD that such digits follow, so no two texts become one. A warehouse that already has such a key must begin anew, to lose the row under its old spelling.

**Test** `WarehouseIT.keysThatDifferKeepRowsOfTheirOwn`.
