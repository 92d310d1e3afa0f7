# U122. A proved query changed the state through a stored predicate

**Showed** A large actor stored a `Predicate` that counts its calls, and a query filtered by it. Four equal queries at one version answered 2, 1, 0 and 0. Nothing of it was saved.

**Found by** A tester who was trying to break a fix, on real processes.

**Cause** [The proof](U40-a-collection-that-changes-when-read.md) had a list of the methods that the JDK calls by itself, and those of functional interfaces were not in it.

**Fix** Every method of every type of the JDK that a stored class implements is taken to be called.

**Test** `QueryProofTest.norIfOneOfAnInterfaceOfTheJdkDoes` failed before. The tester's script now passes.

**Cost** If such a method changes anything, no query of that actor is proved, and each costs a load.

**Attacked on real processes** Reading found no other callback of the JDK. But a query that called `reverse` by a static import was proved, because a record had a component of that name. Equal queries at one version then gave two answers by turns, and with the component renamed they did not. That is [U162](U162-a-proved-query-called-an-imported-method.md).
