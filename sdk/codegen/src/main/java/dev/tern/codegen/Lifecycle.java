package dev.tern.codegen;

import com.palantir.javapoet.ClassName;
import java.util.List;
import java.util.Optional;

/**
 * How an actor is made, and what happens at the ends of its life.
 *
 * @param services what its constructor takes
 * @param expiryMs 0 unless it expires
 */
record Lifecycle(
    List<ClassName> services,
    Optional<Hook> onCreate,
    Optional<Hook> onLoad,
    Optional<Hook> onDelete,
    long expiryMs) {
  record Hook(String name, boolean takesContext) {}

  /** If so, any update may have them, since any may be the first. */
  boolean creationHasEffects() {
    return onCreate.filter(Hook::takesContext).isPresent();
  }

  boolean hasEffects() {
    return expiryMs > 0 || creationHasEffects() || onDelete.filter(Hook::takesContext).isPresent();
  }
}
