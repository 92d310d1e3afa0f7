package dev.tern.simulator.standby;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.recovery.RecoveryMessage;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.store.Cuts;
import java.util.function.Consumer;

/**
 * A command's network, on which the request to pin a cut is late by some random time. It would
 * otherwise outrun nearly every effect that passes between two regions.
 */
record LatePins(Network network, Loop loop, int mostMs) implements Network {
  @Override
  public Peer peer(Address address) {
    Peer peer = network.peer(address);
    return message -> {
      if (message instanceof RecoveryMessage.Request request
          && request.errand() instanceof RecoveryRequest.StepCut it
          && it.step() == Cuts.Step.PIN) {
        loop.scheduleMs(loop.random().nextInt(mostMs), () -> peer.send(message));
        return true;
      }
      return peer.send(message);
    };
  }

  @Override
  public void listen(Protocol protocol, Receiver receiver) {
    network.listen(protocol, receiver);
  }

  @Override
  public void onDisconnect(Consumer<Address> listener) {
    network.onDisconnect(listener);
  }
}
