package dev.tern.testkit.junit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A test that takes a fresh {@link SimulatedTern}, which hosts every actor on the class path. It
 * also fails if an update that it made turns out not to be deterministic.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Test
@ExtendWith(TernExtension.class)
public @interface TernTest {
  /** They lie 70 to 250 ms apart. */
  String[] regions() default {"virginia", "frankfurt", "sydney"};

  /** In each region. */
  int nodes() default 3;

  /** Decides every delay and draw. Another seed gives another interleaving. */
  long seed() default 1;

  /**
   * The path of a jar or a folder of classes that the cluster begins with. It hosts the class
   * path's actors only after {@link SimulatedTern#upgrade}.
   */
  String earlierBuild() default "";
}
