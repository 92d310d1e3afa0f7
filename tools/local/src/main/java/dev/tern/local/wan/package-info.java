/**
 * The link emulator: a proxy in a process of its own that makes loopback behave like the links
 * between distant regions. It knows nothing of what it carries, and never drops or reorders the
 * bytes of a stream: it only makes them late.
 */
@NullMarked
package dev.tern.local.wan;

import org.jspecify.annotations.NullMarked;
