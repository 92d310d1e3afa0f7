# K10. A region that was declared lost, but is only cut off, goes on confirming

**Shows** A cut-off region is declared lost, and its actors are restored elsewhere. Both sides then confirm updates of one actor. Those of the cut-off side are
thrown away in the end.

**Cause** A region confirms by its own store alone, and no word of its loss can reach it.

**Fix** Not tried yet. A region could hold a long lease from the directory, and a restore wait until that has run out. A region that is cut off for longer would
then stop confirming.

**Test** `SafeguardsTest#aRegionThatIsOnlyCutOffConfirmsNothingOnceItsActorsLiveElsewhere` is expected to fail.
