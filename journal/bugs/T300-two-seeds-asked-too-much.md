# T300. Two seeds failed for what their own scripts had done

Fixed. Both replay on `f23a7116`, and pass there with the change.

**3400167, `--kind calls`** A reminder had not fired by the audit. Two clocks of three had been stepped, so their median was 17 minutes behind. Then a region left, and the two nodes that remained went by that median for ten minutes, as they should.
The audit sets all clocks a month ahead, and waited only the 70 s in which a step is believed. Where a region has gone and fewer than three nodes are left, it now waits for the median to lapse first. It demands the same as before.

**36000075, `--kind recovery`** The operator began a restore with no backup, was told to finish it with the same backups, and drew others at random four times. It now does as the refusal says.
