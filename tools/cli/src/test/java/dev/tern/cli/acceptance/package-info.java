/**
 * Tern's promises, checked from the outside on real processes. These tests assert what was
 * answered, and that the cluster recovers in the end. How long things took depends on the machine,
 * so it is printed, on lines that begin with "measured:", and never asserted.
 */
@NullMarked
package dev.tern.cli.acceptance;

import org.jspecify.annotations.NullMarked;
