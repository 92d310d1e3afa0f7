# W8. The sample paid a voucher twice, and lost a closed account's share

**Closed.** What is left concerns only accounts that earlier builds of the sample stored, and no part of Tern.

**Showed.** `WELCOME` paid again after 100 matches. Of a guild's 20 gold, the 10 for a closed account reached nobody.

**Cause.** Vouchers shared the list of the last 100 prizes. `Guild.shareOut` gave its letters no fallback.

**Fix.** `Player.collectVoucher` has a set of its own, which is never trimmed. A share that is rejected goes to the treasury.
A deposit that would overflow the treasury fails, and so is kept as a dead letter.

**Test.** `RulesTest.aVoucherPaysOnce…` and `theTreasuryDoesNotOverflow` failed without the fix.
`EffectsIT.theShareOfAClosedAccountGoesToTheCrown` failed without it too. The script that showed it passes.

**Cost.** An account that redeemed a voucher on an earlier build, and has had 100 prizes since, can do so once more.

**Attacked.** A voucher that an earlier build had just paid was paid again by this one. `collectVoucher` now looks among the
prizes too, and `RulesTest.aVoucherThatAnEarlierBuild…` failed without that.

**Attacked again.** By reading: such a voucher is remembered only until it leaves the last 100 prizes, which is the cost above.

**No more can be mended.** The earlier build has forgotten such a voucher, so its account is stored exactly as one that never redeemed it.

**Found by** The reviewers of `675720e5`.

