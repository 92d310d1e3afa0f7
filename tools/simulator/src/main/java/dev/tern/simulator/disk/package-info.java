/**
 * A disk in memory behind {@code java.nio.file}, so that the code which reads and writes the
 * store's files runs unchanged. It can lose power, fill up, fail, rot, and be copied.
 *
 * <p>Invariant: a power cut never loses what was fsynced, and may lose anything that was not.
 */
@NullMarked
package dev.tern.simulator.disk;

import org.jspecify.annotations.NullMarked;
