/**
 * The workload file: its records, and a reader that lets no unknown, missing or senseless field
 * through. Touches nothing else in Tern.
 */
@NullMarked
package dev.tern.bench.workload;

import org.jspecify.annotations.NullMarked;
