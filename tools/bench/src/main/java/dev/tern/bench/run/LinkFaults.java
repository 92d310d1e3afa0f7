package dev.tern.bench.run;

import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Timeline;
import dev.tern.local.Cut;
import dev.tern.local.Degradation;
import dev.tern.local.LocalLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The partitions and degraded links that are in force, which may overlap. */
final class LinkFaults {
  private final LocalLinks links;
  private final Scale scale;
  private final List<Fault> inForce = new ArrayList<>();

  LinkFaults(LocalLinks links, Scale scale) {
    this.links = links;
    this.scale = scale;
  }

  synchronized void begin(Fault fault) {
    inForce.add(fault);
    eachLink(fault, (from, to) -> impair(fault, from, to));
  }

  /** Clears the fault's links, and lays on again whatever else is in force on them. */
  synchronized void end(Fault fault) {
    inForce.remove(fault);
    eachLink(
        fault,
        (from, to) -> {
          if (fault instanceof Fault.Partition) {
            links.heal(from, to);
          } else {
            links.restore(from, to);
          }
          inForce.stream()
              .filter(other -> other.type() == fault.type())
              .forEach(other -> reapply(other, List.of(from, to)));
        });
  }

  private void reapply(Fault fault, List<String> ends) {
    eachLink(
        fault,
        (from, to) -> {
          if (ends.contains(from) && ends.contains(to)) {
            impair(fault, from, to);
          }
        });
  }

  private void impair(Fault fault, String from, String to) {
    if (fault instanceof Fault.Partition it) {
      links.cut(new Cut(from, to, it.oneWay(), Timeline.millis(it.flapS())));
    } else if (fault instanceof Fault.DegradeLink it) {
      links.degrade(
          from, to, new Degradation(it.extraRttMs(), it.lossPct(), scale.rate(it.mbitS())));
    }
  }

  private static void eachLink(Fault fault, BiConsumer<String, String> action) {
    fault
        .regions()
        .forEach(
            from ->
                fault.to().stream()
                    .filter(to -> !to.equals(from))
                    .forEach(to -> action.accept(from, to)));
  }
}
