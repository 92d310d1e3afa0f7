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

  boolean hasEffects() {
    return expiryMs > 0
        || onCreate.filter(Hook::takesContext).isPresent()
        || onDelete.filter(Hook::takesContext).isPresent();
  }
}
