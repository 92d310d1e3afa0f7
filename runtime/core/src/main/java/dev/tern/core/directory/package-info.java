/** The port to what all regions share: who claimed each name, and which regions there are. */
@NullMarked
package dev.tern.core.directory;

import org.jspecify.annotations.NullMarked;
