/** Scripted tests of what a region's copy promises its callers: order, freshness and service. */
@NullMarked
package dev.tern.testkit.copies;

import org.jspecify.annotations.NullMarked;
