/**
 * Faults below the JVM: a small C library, preloaded into a node, that stands between it and libc.
 * The node holds no code for faults and cannot tell that the library is there. Linux only.
 */
@NullMarked
package dev.tern.local.shim;

import org.jspecify.annotations.NullMarked;
