package dev.tern.testkit.economy;

import dev.tern.api.Actor;
import dev.tern.api.Instances;

/** A {@link Scorecard} that all regions write on. */
@Actor(Instances.MULTI)
public class SharedScorecard extends RoundOfPoints {}
