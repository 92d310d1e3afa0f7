package dev.tern.server.sight;

import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.sight.Dossier;
import dev.tern.server.config.NodeConfig;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gathers what the console and {@code tern status} show, and answers other nodes that do. */
public final class Lookout {
  private static final int MOST_LOOKING = 64;

  private record Named(String type, String key) {}

  private static final Intercom.Topic<Integer, Overview.Report> REGION =
      new Intercom.Topic<>(2, Integer.class, Overview.Report.class);

  /** For any node of a region, which asks {@link #ACTOR_HERE} of the shard's host. */
  private static final Intercom.Topic<Named, Inspection.Sighting> ACTOR =
      new Intercom.Topic<>(3, Named.class, Inspection.Sighting.class);

  private static final Intercom.Topic<Named, Inspection.Sighting> ACTOR_HERE =
      new Intercom.Topic<>(4, Named.class, Inspection.Sighting.class);

  private final Endpoint loop;
  private final Subject subject;
  private final Intercom intercom;
  private final Envoys envoys;
  private final LetterSurvey letters;
  private final Semaphore seats = new Semaphore(MOST_LOOKING);

  public static Lookout start(Transport transport, Subject subject) {
    Endpoint loop = transport.endpoint(Intercom.ENDPOINT);
    return loop.submit(() -> new Lookout(loop, subject)).join();
  }

  private Lookout(Endpoint loop, Subject subject) {
    this.loop = loop;
    this.subject = subject;
    this.intercom = new Intercom(loop);
    this.envoys = new Envoys(loop, intercom, subject);
    this.letters = new LetterSurvey(loop, intercom, envoys, subject);
    intercom.serve(REGION, new Census(loop, intercom, subject)::take);
    intercom.serve(ACTOR, this::askHost);
    intercom.serve(ACTOR_HERE, this::inspectHere);
  }

  /** An {@link Overview} as JSON, with so many seconds of history. Any thread may ask. */
  public CompletableFuture<byte[]> overview(int historyS) {
    int periods = Math.clamp(historyS * 1000L / Period.MS, 2, Period.KEPT);
    return render(() -> envoys.askAll(REGION, periods).thenApply(this::overview));
  }

  /** A {@link LetterSurvey.Page} as JSON. Any thread may ask. */
  public CompletableFuture<byte[]> deadLetterSenders(String after) {
    return render(() -> letters.ofCluster(after));
  }

  /** An {@link Inspection} as JSON. Any thread may ask. */
  public CompletableFuture<byte[]> inspect(String typeName, String key) {
    ActorType<?> type = subject.catalog().type(typeName);
    if (type == null) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "there is no actor type \"" + typeName + "\"; use one of " + typeNames()));
    }
    ActorId actor = ActorId.of(type.id(), key);
    if (actor.keyBytes() == 0 || actor.keyBytes() > Limits.KEY_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("give a key of 1 to " + Limits.KEY_BYTES + " bytes"));
    }
    return render(
        () ->
            envoys
                .askAll(ACTOR, new Named(typeName, key))
                .thenApply(
                    words ->
                        words.stream()
                            .map(it -> new Inspection.Region(it.region(), it.answer().orElse(null)))
                            .toList())
                .thenCombine(
                    subject.topology(),
                    (regions, topology) -> Inspection.of(type, actor, topology, regions)));
  }

  private CompletableFuture<byte[]> render(Supplier<CompletableFuture<?>> report) {
    if (!seats.tryAcquire()) {
      return CompletableFuture.failedFuture(new IllegalStateException("too many reports are due"));
    }
    return report
        .get()
        .thenApplyAsync(Json::write, loop::execute)
        .whenComplete((_, _) -> seats.release());
  }

  private Overview overview(List<Envoys.Word<Overview.Report>> words) {
    NodeConfig config = subject.config();
    List<Overview.Region> regions =
        words.stream()
            .map(it -> new Overview.Region(it.region(), it.standing(), it.answer().orElse(null)))
            .toList();
    return new Overview(
        config.cluster(),
        config.name(),
        config.region(),
        loop.wallMs(),
        typeNames(),
        Diagnosis.of(config.region(), regions),
        regions);
  }

  private List<String> typeNames() {
    return subject.catalog().types().stream().map(ActorType::name).toList();
  }

  private CompletableFuture<Inspection.Sighting> askHost(Named named) {
    return hostOf(named)
        .thenComposeAsync(
            host -> intercom.ask(host, ACTOR_HERE, named, Census.PATIENCE_MS), loop::execute)
        .thenApply(Optional::orElseThrow);
  }

  private CompletableFuture<Inspection.Sighting> inspectHere(Named named) {
    return hostOf(named)
        .thenCompose(
            host -> {
              CompletableFuture<Inspection.Sighting> found = new CompletableFuture<>();
              Consumer<Dossier> tell =
                  it -> found.complete(new Inspection.Sighting(subject.config().name(), it));
              Recorder recorder = subject.recorders().get(host.endpoint());
              recorder.loop().execute(() -> recorder.host().inspect(idOf(named), tell));
              return found;
            });
  }

  /** Fails if the shard has no owner just now, or this node's build lacks the type. */
  private CompletableFuture<Address> hostOf(Named named) {
    return subject
        .routesLoop()
        .submit(() -> Objects.requireNonNull(subject.routes().owner(idOf(named).shard())));
  }

  private ActorId idOf(Named named) {
    return ActorId.of(Objects.requireNonNull(subject.catalog().type(named.type)).id(), named.key);
  }
}
