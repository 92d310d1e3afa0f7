# U71. An application's own library was given the node's resources

**Showed** By reading the fix of [U17](U17-libraries-load-differently.md), and then in a test. An application had its own version of a library that Tern has too. It got its own classes, but the node's resources and service providers.
`ServiceLoader` then throws. The weaver too read the ancestors of the node's class, and not of the application's.

**Cause** Only `loadClass` asked the jars first.

**Fix** `WeavingLoader` looks for a resource by the same rule. For a service of which the jars have their own version, it lists only their providers. Of any other name, it lists the application's first.

**Test** `WeavingLoaderTest#itsLibraryGetsItsOwnResources` and `#andNoneOfTheNodesProviders` failed before, and so did `#whichComeFirstAmongAllOfTheirName`.

**Cost** None.

**Attacked** By reading: the JDK's services, Tern's own, and the weaver's look at ancestors. Nothing was found that breaks.
For a file that is no service, `getResources` still listed the node's before the application's, which has since been mended.

**Attacked on real processes** An application with its own `META-INF/LICENSE` read that one. `getResources` listed it first, and each of the 17 once. Service providers were not tried.

**Found by** A reviewer who was trying to break the fix of [U17](U17-libraries-load-differently.md).
