# U123. `tern check` missed a class that is only caught or tested for

**Showed** A build caught an exception of a library that was in none of its jars. It was rolled out, and its update was rejected.

**Found by** A tester who was trying to break a fix, on real processes.

**Cause** [The check](U17-libraries-load-differently.md) looked only at ancestors, and at classes whose members are used.

**Fix** It also reads each method's handlers, type checks, new arrays and class literals.

**Test** Three cases of `BuildCheckTest.aBuildThatLacksALibraryIsNotFit` failed before.

**Cost** Such a build is refused.

**Attacked** With `tern check` alone. It refused builds whose missing class was caught, or was bound in a pattern of a switch. It passed one that named the class only in `case Gone _`, and one in which it was a lambda's interface. It now reads those too, and two more cases of that test failed before.

**Attacked again** `tern check` refused a missing class that was a lambda's interface or marker, a pattern, or an array's pattern, and passed a sound build with lambdas and patterns. It passed one whose missing class was only the type of a lambda's or method reference's parameter. On real processes the build with that lambda was rolled out, and its update was rejected. A lambda's signature is now read too, and that case failed before.
