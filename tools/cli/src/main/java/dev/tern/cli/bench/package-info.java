/** The options of {@code tern bench} and its steps. The work is done in the bench module. */
@NullMarked
package dev.tern.cli.bench;

import org.jspecify.annotations.NullMarked;
