package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import java.util.List;

/** The only messages that pass between nodes whatever their identities. */
sealed interface IdentityMessage extends Message {
  @Override
  default Protocol protocol() {
    return Protocol.IDENTITY;
  }

  static IdentityMessage read(Input in) {
    return switch (in.readByte()) {
      case 0 -> Who.readFields(in);
      case 1 -> new IAm(Who.readFields(in), NodeIdentity.read(in), Address.read(in));
      case 2 -> new Replaced(in.readLong(), in.readList(Address::read));
      default -> throw new Malformed("unknown kind of message about a node's identity");
    };
  }

  /**
   * @param run drawn by the asker at its start, so that it takes no answer meant for an earlier run
   * @param whom as the asker spells it
   */
  record Who(long run, long askedAtMs, Address whom) implements IdentityMessage {
    @Override
    public void write(Output out) {
      writeFields(out.writeByte(0));
    }

    private static Who readFields(Input in) {
      return new Who(in.readLong(), in.readLong(), Address.read(in));
    }

    private void writeFields(Output out) {
      whom.write(out.writeLong(run).writeLong(askedAtMs));
    }
  }

  /**
   * @param address as the node itself spells it, and so its replicas
   */
  record IAm(Who question, NodeIdentity node, Address address) implements IdentityMessage {
    @Override
    public void write(Output out) {
      question.writeFields(out.writeByte(1));
      node.write(out);
      address.write(out);
    }
  }

  /** Tells a retired member which nodes have group 0 of a store now. It wants no answer. */
  record Replaced(long store, List<Address> members) implements IdentityMessage {
    @Override
    public void write(Output out) {
      out.writeByte(2).writeLong(store).writeList(members, Address::write);
    }
  }
}
