# U2008. Going back froze actors whose new field shares an object

**Partly fixed.**

**Found by** A test of deploys from outside.

**Showed** A build added `favourite`, one of the `pets`. Going back was admitted, and then every update of such a player was refused.

**Cause** A build that carries a field unread runs no update if the field shares an object, since it would leave a stale copy. The check of builds did not know that.

**Fix** Going back is refused past a field that holds a class which another field holds too.

**Left** A new field that is the very collection or array of another, or that holds one object twice. Schemas cannot show that, and to refuse every new collection would refuse ordinary use. Such an actor's updates are refused until the later build is back. Nothing is lost.

**Test** `EarlierBuildTest#thereIsNoWayBackPastAFieldThatMayShareAnObject`.
