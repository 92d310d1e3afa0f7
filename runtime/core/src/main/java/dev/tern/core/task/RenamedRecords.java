package dev.tern.core.task;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a logged record whose name this build lacks. Its name must have told the code nothing: in
 * both builds it implements no interface, and no other record of its file has the same components.
 */
final class RenamedRecords {
  private static final ClassValue<Boolean> MAY_BE_RENAMED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type.isRecord()
              && type.getInterfaces().length == 0
              && withComponents(componentsOf(type), type).size() == 1;
        }
      };

  private RenamedRecords() {}

  static boolean mayBeRenamed(Class<?> record) {
    return MAY_BE_RENAMED.get(record);
  }

  /** The record that is declared in its place, or else the one like it in its former file. */
  static @Nullable Class<?> find(
      String oldName, Set<String> components, Class<?> declared, ClassLoader loader)
      throws ClassNotFoundException {
    if (declared.isRecord()) {
      return declared;
    }
    Class<?> file = Class.forName(oldName.split("\\$", 2)[0], false, loader);
    return withComponents(components, file).stream()
        .filter(RenamedRecords::mayBeRenamed)
        .findAny()
        .orElse(null);
  }

  private static List<Class<?>> withComponents(Set<String> components, Class<?> neighbour) {
    return Stream.of(neighbour.getNestMembers())
        .filter(it -> it.isRecord() && componentsOf(it).equals(components))
        .toList();
  }

  private static Set<String> componentsOf(Class<?> record) {
    return Stream.of(record.getRecordComponents())
        .map(RecordComponent::getName)
        .collect(Collectors.toSet());
  }
}
