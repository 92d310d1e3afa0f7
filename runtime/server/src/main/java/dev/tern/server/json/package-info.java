/**
 * The bridge between JSON and the bytes of arguments and results. It follows a method's shapes, so
 * it builds no object of the application's, and JSON can never name a class.
 */
@NullMarked
package dev.tern.server.json;

import org.jspecify.annotations.NullMarked;
