/** Seeds in which nodes keep restarting on other builds of one actor, some of them careless. */
@NullMarked
package dev.tern.testkit.upgrade;

import org.jspecify.annotations.NullMarked;
