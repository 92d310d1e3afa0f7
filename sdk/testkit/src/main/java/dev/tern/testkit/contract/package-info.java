/** Test suites that every implementation of a port must pass. Extend one in your own tests. */
@NullMarked
package dev.tern.testkit.contract;

import org.jspecify.annotations.NullMarked;
