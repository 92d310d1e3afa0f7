package dev.tern.testkit.economy;

import dev.tern.api.Actor;
import dev.tern.api.Instances;

/** Publishes the points of a round, and is cleared after it. */
@Actor(Instances.SINGLE)
public class Scorecard extends RoundOfPoints {}
