package dev.tern.testkit.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimNetwork;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A caller, and two hosts whose every word the test speaks. */
final class Stage implements Routes {
  final World world = new World(1);
  final SimNetwork internet = new SimNetwork(world, new SimLinks(world));
  final ScriptedHost first = new ScriptedHost("first");
  final ScriptedHost second = new ScriptedHost("second");
  final SimProcess client = new SimProcess(world, "here", "client", SimProcess.Role.CLIENT);
  final Caller caller;
  int doubts;
  boolean dateKnown = true;
  long dateOffsetMs;

  private final List<Runnable> listeners = new ArrayList<>();
  private ScriptedHost owner = first;

  Stage(CallerSettings settings) {
    Network network = internet.bind(client, new Address("here", "client", 0, 0));
    Loop loop = client.newLoop();
    dateOffsetMs = loop.wallMs() - loop.millis();
    caller = new Caller(loop, network, this, settings);
    network.listen(Protocol.CALL, (_, message) -> caller.receive(CallMessage.read(message)));
  }

  /** Makes a call, lets it reach its host, and returns the list that will collect its answers. */
  List<Answer> call(Request request) {
    List<Answer> answers = new ArrayList<>();
    caller.call(request, answers::add);
    world.runForMs(2);
    return answers;
  }

  void moveTo(ScriptedHost host) {
    owner = host;
    listeners.forEach(Runnable::run);
    world.runForMs(2);
  }

  @Override
  public int region() {
    return 1;
  }

  @Override
  public Topology topology() {
    return Topology.EMPTY;
  }

  @Override
  public Address owner(int shard) {
    return owner.address;
  }

  @Override
  public long dateMs(long steadyMs) {
    return dateKnown ? steadyMs + dateOffsetMs : 0;
  }

  @Override
  public void doubt(int shard) {
    doubts++;
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  final class ScriptedHost {
    final Address address;
    final SimProcess process;
    private final List<CallMessage> received = new ArrayList<>();
    private @Nullable Peer client;
    private @Nullable Answer standingAnswer;

    ScriptedHost(String name) {
      address = new Address("here", name, 1, 0);
      process = new SimProcess(world, "here", name, SimProcess.Role.NODE);
      internet
          .bind(process, address)
          .listen(
              Protocol.CALL,
              (from, message) ->
                  CallMessage.read(message).unpacked().forEach(it -> receive(from, it)));
    }

    <T extends CallMessage> List<T> received(Class<T> kind) {
      return received.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    List<CallMessage.Call> calls() {
      return received(CallMessage.Call.class);
    }

    void alwaysAnswer(Answer answer) {
      standingAnswer = answer;
    }

    void reply(int call, Answer answer) {
      say(new CallMessage.Reply(calls().get(call).ticket(), answer, 7));
    }

    void verdict(CallMessage.Call call, Answer answer) {
      say(new CallMessage.Verdict(call.actor(), call.id(), answer));
    }

    void say(CallMessage message) {
      Objects.requireNonNull(client).send(message);
      world.runForMs(2);
    }

    private void receive(Peer from, CallMessage message) {
      client = from;
      received.add(message);
      if (standingAnswer != null && message instanceof CallMessage.Call call) {
        from.send(new CallMessage.Reply(call.ticket(), standingAnswer, 7));
      }
    }
  }
}
