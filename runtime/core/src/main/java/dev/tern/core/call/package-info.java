/** What callers and hosts say to each other. */
@NullMarked
package dev.tern.core.call;

import org.jspecify.annotations.NullMarked;
