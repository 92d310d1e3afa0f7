package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says what a confirmed update or task must outlive. Put it on a purchase, or on a whole actor
 * class, whose queries then show only what would outlive that too. A multi-instance actor has one
 * order for all its updates, so only its class can be marked.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target({ElementType.METHOD, ElementType.TYPE})
public @interface Survives {
  /** What may be destroyed. */
  enum Loss {
    /**
     * Its region, with every disk. The answer waits until another region holds the call, which
     * takes a round trip to the nearest. While the region has no standby within reach, the call is
     * refused.
     */
    REGION
  }

  Loss value();
}
