package dev.tern.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.port.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
  private static final String LEAST = "name = 'east-1'\nregion = 'east'\ndata_dir = 'data'\n";

  @TempDir Path folder;

  private NodeConfig read(String toml) throws IOException {
    return ConfigFile.read(Files.writeString(folder.resolve("node.toml"), toml));
  }

  @Test
  void threeSettingsMakeAClusterOfOneOnLoopback() throws IOException {
    NodeConfig config = read(LEAST);

    assertThat(config.address()).isEqualTo(new Address("east", "127.0.0.1", 7100, 0));
    assertThat(config.seeds()).containsExactly(config.address());
    assertThat(config.store().directory()).containsExactly(config.address().withEndpoint(1000));
    assertThat(config.dataDir()).isEqualTo(folder.resolve("data"));
  }

  @Test
  void whatIsWrittenReadsBackTheSame() throws IOException {
    Map<String, Object> settings = new HashMap<>();
    settings.putAll(Map.of("name", "east-2", "region", "east", "data_dir", "a \"b\"\\c"));
    settings.putAll(Map.of("roles", List.of("host"), "network.port", 9000, "host.loops", 3));
    settings.put("network.region_proxy", "localhost:9099");
    settings.put("store.directory", List.of("west/[::1]:9002"));
    settings.put(
        "store.founders", List.of(Map.of("name", "east-1", "zone", "a", "address", "db:9001")));
    Path file = folder.resolve("node.toml");

    NodeConfig written = ConfigFile.write(file, settings);

    assertThat(ConfigFile.read(file)).isEqualTo(written);
    assertThat(written.store().directory()).containsExactly(new Address("west", "::1", 9002, 0));
  }

  @Test
  void listeningBeyondLoopbackMustBeMeant() throws IOException {
    String open = LEAST + "network.bind = '0.0.0.0'\n";

    assertThatThrownBy(() -> read(open)).hasMessageContaining("network.trust_everyone = true");
    assertThat(read(open + "network.trust_everyone = true").network().bind().isAnyLocalAddress())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          host.lops = 2                   | host.lops is not a setting
          host.loops = 0                  | host.loops = 0: expected a whole number from 1 to 256
          host.loops = 1.5                | expected a whole number
          network.port = '7100'           | expected a whole number
          network.port = 7101             | are both 7101
          network.seeds = 'a:1'           | expected a list
          network.seeds = ['a:70000']     | expected an address such as
          network.seeds = ['west/a:1']    | expected only nodes of this node's region
          roles = ['hosts']               | expected one of host, store
          roles = []                      | roles is empty
          roles = ['host']                | its roles must include "store"
          zone = 'a b'                    | expected a name
          store.founders = ['a:1']        | expected entries such as
          store.founders = [{name = 'east-1', zone = 'a', address = 'b:1'}] | make them agree
          zone = = 1                      | line 4: this is not TOML
          """)
  void aMistakeIsNamedWithWhatToDo(String line, String complaint) {
    assertThatThrownBy(() -> read(LEAST + line))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("node.toml")
        .hasMessageContaining(complaint);
  }

  @Test
  void aCharacterThatAnEditorDoesNotShowIsNamed() {
    assertThatThrownBy(() -> read("\uFEFF" + LEAST))
        .hasMessageContainingAll("line 1", "a byte-order mark");
    assertThatThrownBy(() -> read(LEAST + "zone\u00A0= 'a'"))
        .hasMessageContainingAll("line 4", "NO-BREAK SPACE");
  }

  @Test
  void aFileInAnotherEncodingIsNotCalledAWrongPath() throws IOException {
    Path file = Files.writeString(folder.resolve("node.toml"), LEAST, StandardCharsets.UTF_16);

    assertThatThrownBy(() -> ConfigFile.read(file)).hasMessageContaining("is not in UTF-8");
  }

  @Test
  void aMissingSettingIsNamed() {
    assertThatThrownBy(() -> read("name = 'a'")).hasMessageContaining("region is missing");
  }

  @Test
  void aHeapThatIsTooSmallForTheBudgetsIsRefused() throws IOException {
    HostConfig host = read(LEAST + "host.loops = 2\nhost.memory_mib = 400").host();

    host.requireFit(528L << 20);
    assertThatThrownBy(() -> host.requireFit(512L << 20))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("at least 528 MiB");
  }

  @Test
  void workInHandGetsOnlyWhatASmallHeapLeaves() throws IOException {
    HostConfig host = read(LEAST + "host.loops = 2\nhost.memory_mib = 240").host();

    assertThat(host.workBytes(400L << 20) >> 20).isEqualTo(136);
    assertThat(host.workBytes(4096L << 20) >> 20).isEqualTo(240);
  }
}
