package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage.Track;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Earlier builds marked a copy's archive in the outbox, and said nothing of it to the shard. */
final class OldArchiveTest {
  private static final ActorId LOBBY = ActorId.of(MultiProbeType.INSTANCE.id(), "lobby");
  private static final byte[] MARK = StoreKeys.outbox(StoreKeys.Role.COPY, LOBBY);
  private static final byte[] PAGE = StoreKeys.archive(LOBBY, 7, false, 0);
  private static final byte[] META = {'w'};

  private final Scenario scenario = new Scenario(new EarlierBuild());
  private boolean earlier;

  @Test
  void itsMarkIsDroppedAndItsPagesAreSweptThoughTheNodeRestartsInBetween() {
    earlier = true;
    new Rogue(scenario, VerifiedToken.OPEN)
        .send(new Track(0, LOBBY, 7, 0, 100, List.of(), 1L << 40));
    scenario.world.runForMs(3000);
    earlier = false;
    assertThat(List.of(MARK, PAGE)).allMatch(this::stored);

    scenario.deploy(Simulation.PROBES);
    scenario.world.runForMs(3000);
    assertThat(stored(MARK)).isFalse();
    assertThat(stored(PAGE)).isTrue();

    scenario.deploy(Simulation.PROBES);
    scenario.world.runForMs(25 * 60_000);
    assertThat(stored(PAGE)).isFalse();
  }

  private boolean stored(byte[] key) {
    return scenario.east.store().peek(LOBBY.shard(), key).isPresent();
  }

  private final class EarlierBuild implements Wiring {
    @Override
    public Store store(Store store, Loop loop) {
      return new ForwardingStore(store) {
        @Override
        public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
          super.commit(group, earlier ? Rewriter.of(commit) : commit, done);
        }
      };
    }
  }

  /** For a commit of one batch. */
  private static final class Rewriter implements Commit.Visitor {
    private final Output writes = new Output();
    private Consumer<Output> pack = _ -> {};

    static Commit of(Commit commit) {
      Rewriter rewriter = new Rewriter();
      commit.accept(rewriter);
      Output packed = new Output();
      rewriter.pack.accept(packed);
      return new Commit(packed.toBytes());
    }

    @Override
    public boolean batch(int shard, long epoch, int token, long sequence) {
      assertThat(shard).isEqualTo(LOBBY.shard());
      pack = into -> Commit.addBatch(into, shard, epoch, token, sequence, writes);
      return true;
    }

    @Override
    public void write(
        Commit.Operation operation, byte[] bytes, int keyAt, int keyLength, int at, int length) {
      byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
      byte[] value = Arrays.copyOfRange(bytes, at, at + length);
      if (Arrays.equals(key, PAGE)) {
        Commit.addWrite(writes, Commit.Operation.PUT, MARK, value, 0);
      } else if (Arrays.equals(key, META)) {
        // Whether the shard has anything to sweep follows its clock.
        Input meta = new Input(value);
        meta.readVarLong();
        value[meta.position()] = 0;
      }
      Commit.addWrite(writes, operation, key, value, length);
    }
  }
}
