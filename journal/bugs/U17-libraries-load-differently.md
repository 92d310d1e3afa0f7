# U17. Libraries loaded in one way locally, and in another in production

**Showed** An application had its own version of a class that Tern's libraries have too. Its call was confirmed under `tern up`, and rejected with the same jars in `host.apps`.

**Cause** `tern up` put the application's jars first on the class path, where they also replaced Tern's own libraries. `WeavingLoader` asked Tern's first.

**Fix** `WeavingLoader` asks the jars first, except for the JDK, Tern's own packages and SLF4J. `tern up` names the jars in `host.apps`, so there is one way to load them.
`tern check` and `tern upgrade` refuse a build whose own code uses a class that is in no jar (`MissingClasses`).

**Test** `WeavingLoaderTest`, and `BuildCheckTest#aBuildThatLacksALibraryIsNotFit`, which failed before. The script that first showed it passed with the fix, and has been deleted. The tests of real processes that name an app now all load it from `host.apps`.

**Cost** Libraries get the watchdog's checks locally too. A program that embeds a node no longer shares a class with its actors if `host.apps` has it as well.
A thread's context class loader does not see the jars, now locally as in production. So give `ServiceLoader` a loader, and name a JDBC driver's class.

**Limits** The check reads the classes that the actors reach in their own jar, under the first two parts of their package's name. It does not read libraries, which name classes that they can do without.
What a library lacks, or is loaded by name, is missed only when it is first needed, as in any Java program.

**Attacked** `WeavingLoaderTest` fails without the fix, and `RunawayCodeIT`, `HeapIT` and `DemoIT` pass with it. Resources had been left out: [U71](U71-a-library-got-the-nodes-resources.md).

**Attacked on real processes** An application's own `JsonFactory` was used in place of the node's. A build that calls a missing class was refused by `tern check` and by `tern upgrade`, and the cluster served on.
But `tern check` passed builds that name the missing class only in a `catch`, an `instanceof` or a class literal. The first was rolled out, and its update was rejected until the next build. Nothing was lost.
A build that itself catches the `NoClassDefFoundError` of a library that it can do without is refused.

The three forms are now refused: [U123](U123-the-check-missed-a-caught-class.md).

**Found by** The reviewers of `675720e5`.
