package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Gives the name that a field, record component, enum constant, method or actor class was first
 * deployed under. It goes on being stored and sent under that name, so nothing is converted, and
 * builds from before and after the renaming can run side by side. Keep the annotation for good, and
 * leave it as it is if you rename again.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target({ElementType.FIELD, ElementType.RECORD_COMPONENT, ElementType.METHOD, ElementType.TYPE})
public @interface RenamedFrom {
  String value();
}
