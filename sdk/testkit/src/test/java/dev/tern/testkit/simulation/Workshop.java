package dev.tern.testkit.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** The outside world of compiled tasks. Each piece of work returns its own name. */
public final class Workshop {
  /** These hold a task's key, a space and a piece's name. */
  final Set<String> away = new HashSet<>();

  final Set<String> done = new HashSet<>();
  final Set<String> ended = new HashSet<>();
  final List<String> misheard = new ArrayList<>();

  /** Sets and the token differ with it, as they may after a restart. */
  int starts;

  private Client client = new Client(token());

  /** It is no record, and has the token that it was made with. */
  public static final class Client {
    final String token;

    Client(String token) {
      this.token = token;
    }
  }

  public Client client() {
    client = client.token.equals(token()) ? client : new Client(token());
    return client;
  }

  public String work(String task, String name, Object... unused) {
    if (away.contains(task + " " + name)) {
      throw new IllegalStateException(name + " is away");
    }
    done.add(task + " " + name);
    return name;
  }

  public void heard(String task, String name, String result) {
    if (!name.equals(result)) {
      misheard.add("%s of %s heard the result of %s".formatted(name, task, result));
    }
  }

  public void end(String task) {
    ended.add(task);
  }

  public String token() {
    return "token " + starts;
  }

  public Set<String> setOf(String... names) {
    List<String> order = new ArrayList<>(List.of(names));
    Collections.shuffle(order, new Random(starts * 0x9E3779B97F4A7C15L));
    return new LinkedHashSet<>(order);
  }
}
