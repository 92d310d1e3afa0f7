package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoordinatorRecordTest {
  private static final Address HOST = new Address("a", "a", 7000, 0);
  private static final List<Member> MEMBERS = List.of(new Member(HOST, 7, "node", "zone"));

  @Test
  void oneOfTheFirstFormatIsReadAsHavingNoVotersAndNoRivals() {
    Output out = new Output().writeByte(1).writeLong(99);
    Topology.EMPTY.write(out);
    out.writeVarLong(1).writeVarLong(5).writeList(MEMBERS, Member::write);
    ShardMap.of(_ -> 0).write(out);
    ShardMap.EMPTY.write(out);
    ShardNumbers.of(_ -> 5).write(out);
    ShardMap.of(_ -> 0).write(out.writeList(List.of(HOST), Address::write));

    CoordinatorRecord charter = CoordinatorRecord.read(new Input(out.toBytes()));

    assertThat(charter.assignment().members()).isEqualTo(MEMBERS);
    assertThat(charter.assignment().rivals()).isEqualTo(StaleLeaseHolders.NONE);
    assertThat(charter.homeHosts()).containsExactly(HOST);
    assertThat(charter.voters()).isEqualTo(LeaseQuorums.NONE);
  }

  @Test
  void oneOfTheSecondIsReadAsHavingOneGroupOfVoters() {
    Output out = new Output().writeByte(2).writeLong(99);
    Topology.EMPTY.write(out);
    Assignment.NONE.write(out);
    ShardMap.of(_ -> 0).write(out.writeList(List.of(HOST), Address::write));
    out.writeList(MEMBERS, Member::write);

    assertThat(CoordinatorRecord.read(new Input(out.toBytes())).voters().groups())
        .containsExactly(MEMBERS);
  }
}
