/** A run's result as JSON, as a table and as a page. */
@NullMarked
package dev.tern.bench.report;

import org.jspecify.annotations.NullMarked;
