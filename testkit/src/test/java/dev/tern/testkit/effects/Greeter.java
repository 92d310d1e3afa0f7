package dev.tern.testkit.effects;

/** A service. */
public class Greeter {
  public String greet(String name) {
    return "hello " + name;
  }
}
