/**
 * The annotation processor. It reads each actor class into a model, reports every mistake with a
 * way to mend it, and only for a class with none writes the type and the reference. It runs inside
 * the compiler and is never on a node's class path.
 */
@NullMarked
package dev.tern.codegen;

import org.jspecify.annotations.NullMarked;
