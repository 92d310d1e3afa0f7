package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Services;
import dev.tern.api.Settings;
import dev.tern.server.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The table {@code [app]}, from a node's file to a game's services. */
public final class AppSettingsTest {
  @TempDir Path folder;

  public static final class Shop {
    final String token;

    public Shop(Settings settings) {
      token = settings.text("shop.token");
    }
  }

  @Test
  void servicesAreGivenIt() throws IOException {
    Services services = servicesWith("price = 5\nopen = true\nshop.token = '${env:TOKEN}'");
    Settings settings = services.get(Settings.class);

    assertThat(services.get(Shop.class).token).isEqualTo("secret");
    assertThat(settings.number("price")).isEqualTo(5);
    assertThat(settings.flag("open")).isTrue();
    assertThat(settings.toString()).doesNotContain("secret");
    assertThatThrownBy(() -> settings.number("open")).hasMessageContaining("app.open must be");
  }

  @Test
  void oneThatIsMissingIsNamed() throws IOException {
    Services services = servicesWith("");

    assertThatThrownBy(() -> services.get(Shop.class))
        .hasMessageContaining("app.shop.token is missing");
  }

  private Services servicesWith(String table) throws IOException {
    String text = "name = 'n'\nregion = 'east'\ndata_dir = 'data'\n[app]\n" + table;
    Path file = Files.writeString(folder.resolve("node.toml"), text);
    return AppScanner.load(ConfigFile.read(file, Map.of("TOKEN", "secret"))).services();
  }
}
