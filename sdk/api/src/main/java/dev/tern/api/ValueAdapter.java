package dev.tern.api;

/**
 * An {@link Adapter} for a class whose objects never change, and are compared by {@code equals}.
 * Any type may stand for it, such as a string or a number.
 */
public interface ValueAdapter<T, S> extends Adapter<T, S> {}
