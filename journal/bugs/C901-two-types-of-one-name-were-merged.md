# C901. `tern types` merged two types of one name

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** Two actors each had a `Profile(String name, Stats stats)`, with different `Stats`. C# read one with the other's codec, got zeros and nulls, and saved them. TypeScript's declarations were merged too.

**Cause** `StructNames` compared a type's fields only by the simple names of their types, and without `@Nullable`.

**Fix** It compares them at every depth, with the constants of enums and what may be null. C#, TypeScript and OpenAPI all take their names from it.

To go by the Java class would have renamed types that are alike and work today. A type that was wrongly merged now gets a number, so a game that used it must use that name.

**Test** `DescriptionsTest.soAreTwoThatDifferOnlyFurtherDown`, which failed without the fix.
