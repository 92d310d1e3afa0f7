# U903. Once a build dropped an update, its tentative calls had no verdict

**Fixed.**

**Found by** a test of deploys from outside.

**Showed** After `@Dropped("donate()")`, the receipts of an applied donation and of a journaled one were both `invalid`. Going back a build did the same.

**Cause** The gateway and the host looked up the receipt's method, though a verdict needs none of its code.

**Fix** An `AbsentUpdate` stands in for it. No rule can name that, so a player may ask if a rule lets him do more than query the actor. His receipts are his own in any case.
The node cannot turn the result into JSON, so over HTTP and sockets it comes as `resultDropped`. A Java client gets it whole.

**Test** `LackingBuildTest#aReceiptOutlivesItsMethod`.
