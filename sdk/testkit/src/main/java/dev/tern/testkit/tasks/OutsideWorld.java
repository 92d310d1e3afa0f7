package dev.tern.testkit.tasks;

import java.util.random.RandomGenerator;

/** A service that answers differently each time, as a clock or a database would. */
public record OutsideWorld(RandomGenerator random) {}
