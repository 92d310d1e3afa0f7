package dev.tern.server.json;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gives out the identifiers of one scope of C#, each once. */
final class CSharpNames {
  /** Every class has these members. */
  private static final Set<String> INHERITED =
      Set.of(
          "Equals",
          "Finalize",
          "GetHashCode",
          "GetType",
          "MemberwiseClone",
          "ReferenceEquals",
          "ToString");

  /** Words that Java allows as names, and C# does not. */
  private static final Set<String> KEYWORDS =
      Set.of(
          """
          as base bool checked decimal delegate event explicit extern fixed foreach implicit in \
          internal is lock namespace object operator out override params readonly ref sbyte sealed \
          sizeof stackalloc string struct typeof uint ulong unchecked unsafe ushort using virtual\
          """
              .split(" ", -1));

  private final Set<String> taken = new HashSet<>(INHERITED);

  CSharpNames(String... reserved) {
    taken.addAll(List.of(reserved));
  }

  /** For a type, a method or a property. */
  String capitalized(String javaName) {
    return asIs(Character.toUpperCase(javaName.charAt(0)) + javaName.substring(1));
  }

  /** For a parameter or an enum's constant. */
  String asIs(String javaName) {
    String name = javaName.replaceAll("[^\\p{L}\\d]", "_");
    while (!taken.add(name)) {
      name += "_";
    }
    return KEYWORDS.contains(name) ? "@" + name : name;
  }
}
