/** The seam between generated code and the runtime. An actor's author does not use it. */
@NullMarked
package dev.tern.api.spi;

import org.jspecify.annotations.NullMarked;
