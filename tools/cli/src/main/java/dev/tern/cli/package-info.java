/**
 * The {@code tern} command line. It parses and prints; the work is done by the modules below it.
 */
@NullMarked
package dev.tern.cli;

import org.jspecify.annotations.NullMarked;
