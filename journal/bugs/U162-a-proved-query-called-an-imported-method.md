# U162. A proved query changed the state through a static import

**Showed** A query called an imported `reverse(scores)`, and its argument had a component `reverse`. Equal queries at one version gave opposite orders. Nothing of it was saved.

**Found by** a tester, on real processes.

**Cause** The proof took a bare name for a method of the actor if any stored or sent class had one so called.

**Fix** It resolves the name as the compiler does, and passes it only if it has read every method that may be meant.

**Test** `QueryProofTest#norIfItCallsAnImportedMethodThatBearsTheNameOfAComponent` fails without the fix. The script that found it passed afterwards.

**Cost** Such a query costs a load.

**Attacked on real processes** Six queries changed a list by a method that bears a component's name: imported with a star, qualified, by a method reference, in a lambda, in a helper, and in a nested record. Each gave the same answer three times.
