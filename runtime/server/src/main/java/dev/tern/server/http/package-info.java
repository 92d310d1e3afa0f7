/**
 * The HTTP interface of {@code docs/http.md}. A connection lives on one of the node's loops and
 * calls through that loop's caller, so a request crosses no thread on its way in. Nothing here may
 * block.
 */
@NullMarked
package dev.tern.server.http;

import org.jspecify.annotations.NullMarked;
