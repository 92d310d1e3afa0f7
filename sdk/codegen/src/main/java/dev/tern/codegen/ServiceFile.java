package dev.tern.codegen;

import java.io.BufferedReader;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import javax.annotation.processing.ProcessingEnvironment;
import javax.tools.StandardLocation;

/** The list through which a node finds an application's classes of one kind. */
final class ServiceFile {
  private final String path;
  private final SortedSet<String> names = new TreeSet<>();

  ServiceFile(Class<?> service) {
    this.path = "META-INF/services/" + service.getName();
  }

  void add(String binaryName) {
    names.add(binaryName);
  }

  void write(ProcessingEnvironment environment) throws IOException {
    if (names.isEmpty()) {
      return;
    }
    names.addAll(registeredEarlier(environment));
    try (Writer out =
        environment
            .getFiler()
            .createResource(StandardLocation.CLASS_OUTPUT, "", path)
            .openWriter()) {
      out.write(String.join("\n", names) + "\n");
    }
  }

  /** An incremental build compiles only some classes, and must not unregister the others. */
  private List<String> registeredEarlier(ProcessingEnvironment environment) throws IOException {
    try (BufferedReader in =
        new BufferedReader(
            environment
                .getFiler()
                .getResource(StandardLocation.CLASS_OUTPUT, "", path)
                .openReader(true))) {
      return in.lines()
          .filter(
              name -> environment.getElementUtils().getTypeElement(name.replace('$', '.')) != null)
          .toList();
    } catch (FileNotFoundException | NoSuchFileException firstBuild) {
      return List.of();
    }
  }
}
