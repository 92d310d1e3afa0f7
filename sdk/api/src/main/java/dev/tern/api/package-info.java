/** All that an actor's author and an actor's caller see. Depends on nothing else in Tern. */
@NullMarked
package dev.tern.api;

import org.jspecify.annotations.NullMarked;
