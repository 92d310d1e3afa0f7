package dev.tern.bench.run;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tern.bench.report.BenchReport;
import dev.tern.bench.report.HtmlReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The files that the bench writes and reads back. */
public final class BenchJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  private BenchJson() {}

  /** Writes the report, and its page beside it. Returns where the page is. */
  public static Path writeReport(BenchReport report, Path file) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), report);
    return Files.writeString(
        file.resolveSibling(file.getFileName().toString().replaceFirst("\\.json$", "") + ".html"),
        HtmlReport.of(report));
  }

  public static void write(Object value, Path file) throws IOException {
    MAPPER.writeValue(file.toFile(), value);
  }

  /** Writes so that a process killed meanwhile leaves the old file whole. */
  static void replace(Object value, Path file) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    write(value, draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  public static <T> T read(Path file, Class<T> type) throws IOException {
    return MAPPER.readValue(file.toFile(), type);
  }
}
