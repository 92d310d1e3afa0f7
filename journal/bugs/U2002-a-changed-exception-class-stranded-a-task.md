# U2002. A new method in an exception's class had a task's work done again

**Fixed.**

**Found by** a test of deploys from outside.

**Showed** A task had caught a failure of its work, and begun to refund. The next build gave the exception's class a method. The work ran again and shipped the order, and the task was stuck.

**Cause** The log holds a failure in Java's serial form, which names each class by a hash of all its members. Work whose failure could not be read was done again.

**Fix** That hash is replaced by the running build's, so fields may come and go too. If the class is gone or a field has another type, the task is told a `WorkFailed`, or a `Rejected` for a subclass of that.
Logged work that failed is never done again for lack of a class.

**Test** `TaskAcrossBuildsTest#itsWorkIsNotDoneAgainIfTheClassOfItsRejectionChanges`.
