/**
 * The port to what all regions share, and its rules: who claimed each name, and which regions there
 * are. After a cold start it grants no name that a region may already have used.
 */
@NullMarked
package dev.tern.core.directory;

import org.jspecify.annotations.NullMarked;
