/** What Tern's own tests need to run side by side. Nothing that ships depends on this package. */
@NullMarked
package dev.tern.runner;

import org.jspecify.annotations.NullMarked;
