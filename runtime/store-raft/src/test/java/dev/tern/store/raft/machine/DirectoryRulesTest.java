package dev.tern.store.raft.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryRulesTest {
  private static final long TERM_AFTER_LOSS = 1_000_000_001;
  private static final int FORMAT_4_CLAIM = 0;
  private static final int FORMAT_5_CLAIM = 4;
  private static final long ROUND = 77;
  private static final ActorId ANA = ActorId.of(7, "ana");

  @TempDir Path folder;
  private BlockCache cache;
  private TableMachine machine;

  @BeforeEach
  void open() throws IOException {
    cache = new BlockCache(1 << 20, folder);
    machine =
        new TableMachine(
            folder,
            new DirectoryRules(),
            it -> new BufferedTables(it, cache, 1 << 20, Compaction.LEVELED));
  }

  @AfterEach
  void close() {
    machine.close();
    cache.close();
  }

  @Test
  void onlyATopologyThatWasMadeFromTheStandingOneIsInstalled() throws IOException {
    Topology first = Topology.EMPTY.with(region(1, "eu"));
    Topology rival = Topology.EMPTY.with(region(1, "us"));
    Topology second = first.with(region(2, "us"));

    assertThat(propose(1, first)).isEqualTo(first);
    assertThat(propose(2, rival)).isEqualTo(first);
    assertThat(propose(3, second.with(region(3, "as")))).isEqualTo(first);
    assertThat(propose(4, second)).isEqualTo(second);
    assertThat(propose(5, first)).isEqualTo(second);
  }

  @Test
  void norIsOneThatLacksARegion() throws IOException {
    Topology first = Topology.EMPTY.with(region(1, "eu"));
    Topology joined = first.with(region(2, "us"));
    propose(1, first);
    propose(2, joined);

    assertThat(propose(3, new Topology(3, first.regions(), first.schemas()))).isEqualTo(joined);
  }

  @Test
  void afterAnAcceptedLossANameThatItLacksStaysWithTheFirstRegion() throws IOException {
    assertThat(claim(1, 1, "kept")).isEqualTo(2);

    assertThat(claim(2, TERM_AFTER_LOSS, "kept")).isEqualTo(2);
    assertThat(claim(3, TERM_AFTER_LOSS, "forgotten")).isEqualTo(Topology.FIRST_REGION);
  }

  @Test
  void alsoOnceOtherRegionsHaveJoined() throws IOException {
    Topology first = Topology.EMPTY.with(region(1, "eu"));
    propose(1, first);
    claim(2, 1, "kept");
    propose(3, first.with(region(2, "us")));

    assertThat(claim(4, TERM_AFTER_LOSS, "forgotten")).isEqualTo(Topology.FIRST_REGION);
    assertThat(claim(5, TERM_AFTER_LOSS, "another")).isEqualTo(Topology.FIRST_REGION);
  }

  @Test
  void aMemberThatIsDeclaredGoneAmongSeveralRegionsTiesNoNameToTheFirst() throws IOException {
    claimAmongTwoRegions();

    assertThat(claim(4, TERM_AFTER_LOSS, "new")).isEqualTo(2);
  }

  @Test
  void butALossDoesIfTheClusterHasHadOneRegionSince() throws IOException {
    Topology alone = claimAmongTwoRegions().with(region(2, "us").with(Topology.Standing.LEFT, 1));
    assertThat(propose(4, alone)).isEqualTo(alone);
    claim(5, 1, "while alone");
    propose(6, alone.with(region(3, "as")));

    assertThat(claim(7, TERM_AFTER_LOSS, "forgotten")).isEqualTo(Topology.FIRST_REGION);
  }

  private Topology claimAmongTwoRegions() throws IOException {
    Topology first = Topology.EMPTY.with(region(1, "eu"));
    propose(1, first);
    Topology both = propose(2, first.with(region(2, "us")));
    claim(3, 1, "kept");
    return both;
  }

  @Test
  void aClaimInTheLogOfAnOlderReleaseIsAppliedAsItWasThen() throws IOException {
    assertThat(claim(1, TERM_AFTER_LOSS, "ana", FORMAT_4_CLAIM)).isEqualTo(2);
  }

  @Test
  void aNameWaitsAfterAColdStartForItsShardAndForTheTopology() throws IOException {
    Topology first = propose(1, Topology.EMPTY.with(region(1, "eu")));
    machine.apply(2, 1, new Input(new Output().writeByte(5).writeLong(ROUND).toBytes()));
    answer(3, new CheckAnswer.ShardChecked(ROUND, 1, ANA.shard()));
    assertThat(claimAna(4)).isEqualTo(new Claim(Location.UNKNOWN, ClaimPosition.NONE));

    answer(5, new CheckAnswer.KnownTopology(ROUND + 1, 1, first));
    assertThat(claimAna(6).binding()).as("after an answer to another round").isFalse();

    answer(7, new CheckAnswer.KnownTopology(ROUND, 1, first));
    assertThat(claimAna(8)).isEqualTo(new Claim(new Location(2, 1), new ClaimPosition(ROUND, 1)));
  }

  /** G161. Meanwhile the next leader, which lacked those entries, granted a name. */
  @Test
  void theClaimsThatADeposedLeaderNeverCommittedDoNotPassForThoseOfTheNext() throws IOException {
    byte[] coldStart = new DirectoryRules().coldStart(ROUND);
    machine.apply(1, 1, new Input(coldStart));
    ClaimPosition granted = claimAna(2, 2).position();
    close();
    folder = Files.createDirectory(folder.resolve("deposed"));
    open();
    machine.apply(1, 1, new Input(coldStart));
    claimAna(2, 1);
    claimAna(3, 1);
    machine.apply(4, 3, new Input(new DirectoryRules().coldStart(ROUND + 1)));

    Output check = new Output();
    machine.answer(new Input(DirectoryRequests.check()), check);
    assertThat(DirectoryCheck.read(new Input(check.toBytes())).holds(granted)).isFalse();
  }

  @Test
  void norDoTheyKeepANameFromTheRegionThatGivesItBack() throws IOException {
    claimAna(1, 1);
    machine.apply(2, 1, new Input(new DirectoryRules().coldStart(ROUND)));
    Location owner = new Location(3, 1);
    answer(3, new CheckAnswer.Names(ROUND, List.of(new CheckAnswer.Name(ANA, owner))));

    assertThat(claimAna(4, 1).location()).isEqualTo(owner);
  }

  private void answer(long index, CheckAnswer answer) throws IOException {
    Output entry = new Output();
    DirectoryRequests.addAnswer(entry, answer);
    machine.apply(index, 1, new Input(entry.toBytes()));
  }

  private Claim claimAna(long index) throws IOException {
    return claimAna(index, TERM_AFTER_LOSS);
  }

  private Claim claimAna(long index, long term) throws IOException {
    Output entry = new Output();
    DirectoryRequests.addClaim(entry, ANA, 2);
    return Claim.read(new Input(machine.apply(index, term, new Input(entry.toBytes()))));
  }

  /** The region that has the name once the second has claimed it, in a log of disk format 5. */
  private int claim(long index, long term, String name) throws IOException {
    return claim(index, term, name, FORMAT_5_CLAIM);
  }

  private int claim(long index, long term, String name, int kind) throws IOException {
    Output entry = new Output().writeByte(kind);
    ActorId.of(7, name).write(entry);
    machine.apply(index, term, new Input(entry.writeVarLong(2).toBytes()));
    Output found = new Output();
    machine.answer(new Input(DirectoryRequests.lookUp(ActorId.of(7, name))), found);
    return Location.read(new Input(found.toBytes())).region();
  }

  private Topology propose(long index, Topology next) throws IOException {
    Output entry = new Output();
    DirectoryRequests.addTopology(entry, next);
    Input answer = new Input(machine.apply(index, 1, new Input(entry.toBytes())));
    assertThat(answer.readBoolean()).as("it is answered").isTrue();
    return Topology.read(answer);
  }

  private static Topology.Region region(int id, String name) {
    return new Topology.Region(id, name, Topology.Standing.ACTIVE, 0, List.of());
  }
}
