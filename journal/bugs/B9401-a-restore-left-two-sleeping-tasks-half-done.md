# B9401. After a whole restore, two sleeping tasks stayed half done

**Open,** and not traced. No release has tasks that sleep.

**Showed** One of 2,000 fresh seeds of `backups`: `./tern sim --seed 582771386799 --kind backups` ends with `torn: [-275, -263]`. It replays on the commit that adds this page.

Both are pledges, which take a coin, sleep for 12 s and then pay it. They were confirmed at 17.5 and 17.7 s, just before the second backup's cut at about 18 s. The restored cluster had not paid them by 400 s.

**Cause** Unknown. We did not check whether they were listed as stuck, or whether a clock had been stepped. If one had, the audit's leap should have woken them.
