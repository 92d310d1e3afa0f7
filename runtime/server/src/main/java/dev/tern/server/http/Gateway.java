package dev.tern.server.http;

import dev.tern.core.caller.Caller;
import dev.tern.core.cluster.Routes;
import dev.tern.transport.Endpoint;

/** A loop that serves HTTP, and its way to the actors. Use the caller and routes only on it. */
public record Gateway(Endpoint endpoint, Caller caller, Routes routes) {}
