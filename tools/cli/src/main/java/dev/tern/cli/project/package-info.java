/**
 * A user's own Maven project: making one, and building one for a local cluster to host. It writes
 * only inside the project's folder.
 */
@NullMarked
package dev.tern.cli.project;

import org.jspecify.annotations.NullMarked;
