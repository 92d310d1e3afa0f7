/**
 * What operators see: metrics, spans, and the reports behind the console and {@code tern status}.
 * It only reads. Nothing crosses to another node unless someone is looking, and no report is
 * rendered on a loop that runs actors.
 */
@NullMarked
package dev.tern.server.sight;

import org.jspecify.annotations.NullMarked;
