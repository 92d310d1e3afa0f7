package dev.tern.server.config;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [fence]} table. Only an operator's commands use it, and no node does.
 *
 * @param command a program that powers a region off, or null if there is none
 * @param nodeCommand one that cuts the power of one node's machine, or null
 * @param limit how long either may take
 */
public record FenceConfig(@Nullable Path command, @Nullable Path nodeCommand, Duration limit) {
  static FenceConfig read(SettingsReader settings, Path base) {
    return new FenceConfig(
        settings.optional("fence.command", it -> base.resolve(ValueParsers.text(it))),
        settings.optional("fence.node_command", it -> base.resolve(ValueParsers.text(it))),
        Duration.ofSeconds(settings.number("fence.limit_s", 600, 1, 86_400)));
  }
}
