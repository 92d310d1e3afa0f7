package dev.tern.testkit.tasks;

import java.util.random.RandomGenerator;

/** A service that answers differently each time, as a clock or a database would. */
record OutsideWorld(RandomGenerator random) {}
