/**
 * What the builds of a cluster's actors have stored, and whether another build may follow them.
 *
 * <p>Each schema that is recorded keeps all that the one before it had, or says that it dropped it.
 * So a build need only be compared with the latest. Everything here is a value, and does no I/O.
 * Only the making of an added field's initial value runs the application's code.
 */
@NullMarked
package dev.tern.core.schema;

import org.jspecify.annotations.NullMarked;
