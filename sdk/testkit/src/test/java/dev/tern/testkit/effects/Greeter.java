package dev.tern.testkit.effects;

import java.util.ArrayList;
import java.util.List;

/** A service. */
public class Greeter {
  final List<String> greeted = new ArrayList<>();

  public String greet(String name) {
    greeted.add(name);
    return "hello " + name;
  }
}
