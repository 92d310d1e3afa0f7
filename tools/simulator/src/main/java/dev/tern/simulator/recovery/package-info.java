/**
 * The seeds that take backups, lose regions and restore them, while clients call and nodes fail.
 * They run the commands of {@code dev.tern.recovery} as they ship. The checks read what clients
 * sent and heard, and besides that only where each actor was stored when a fault struck.
 */
@NullMarked
package dev.tern.simulator.recovery;

import org.jspecify.annotations.NullMarked;
