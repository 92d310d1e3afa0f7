/**
 * What the fuzz targets share. Each target sits in the package of the code that it attacks, and its
 * corpus is the resource folder named after it.
 */
@NullMarked
package dev.tern.fuzz;

import org.jspecify.annotations.NullMarked;
