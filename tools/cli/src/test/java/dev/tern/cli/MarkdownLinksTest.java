package dev.tern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every relative link in the repository's Markdown leads to a file, and to a heading in it. */
class MarkdownLinksTest {
  /** What builds and other tests write, beside the hidden folders. */
  private static final Set<String> GENERATED =
      Set.of("target", "node_modules", "dist", "bin", "obj");

  @Test
  void everyLinkOfTheRepositoryResolves() throws IOException {
    Map<Path, Page> pages = pagesUnder(Path.of("../.."));

    assertThat(pages.keySet()).anyMatch(it -> it.endsWith("docs/promises.md"));
    assertThat(brokenLinks(pages)).isEmpty();
  }

  @Test
  void aMissingFileOrHeadingIsFound(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("b.md"), "# A node's `[host]`\n## Twice\n## Twice\n");
    Files.writeString(
        folder.resolve("a.md"),
        """
        # Top
        [own](#top) [marks](b.md#a-nodes-host) [second](b.md#twice-1) [folder](.)
        [outside](https://example.invalid/x) `[code](no.md)`
        [file](c.md) [heading](b.md#twice-2) [own heading](#twice) ![image](c.png)
        """);

    assertThat(brokenLinks(pagesUnder(folder)))
        .map(BrokenLink::destination)
        .containsExactly("c.md", "b.md#twice-2", "#twice", "c.png");
  }

  private record BrokenLink(Path page, String destination) {}

  private record Page(List<String> destinations, Set<String> anchors) {}

  private static List<BrokenLink> brokenLinks(Map<Path, Page> pages) {
    return pages.entrySet().stream()
        .flatMap(
            page ->
                page.getValue().destinations().stream()
                    .filter(it -> !resolves(page.getKey(), URI.create(it), pages))
                    .map(it -> new BrokenLink(page.getKey(), it)))
        .toList();
  }

  private static boolean resolves(Path from, URI link, Map<Path, Page> pages) {
    if (link.isAbsolute()) {
      return true;
    }
    Path file = link.getPath().isEmpty() ? from : from.resolveSibling(link.getPath()).normalize();
    Page page = pages.get(file);
    if (page == null || link.getFragment() == null) {
      return Files.exists(file);
    }
    return page.anchors().contains(link.getFragment());
  }

  private static Map<Path, Page> pagesUnder(Path folder) throws IOException {
    Path root = folder.toAbsolutePath().normalize();
    Map<Path, Page> pages = new TreeMap<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path it, BasicFileAttributes attributes) {
            String name = String.valueOf(it.getFileName());
            boolean skipped =
                !it.equals(root) && (name.startsWith(".") || GENERATED.contains(name));
            return skipped ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path it, BasicFileAttributes attributes)
              throws IOException {
            if (it.toString().endsWith(".md")) {
              pages.put(it, parse(Files.readString(it)));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path it, IOException failure) throws IOException {
            // Tests that run beside this one make and delete files.
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return pages;
  }

  private static Page parse(String markdown) {
    var page = new Page(new ArrayList<>(), new HashSet<>());
    IdGenerator anchors = IdGenerator.builder().build();
    Parser.builder()
        .build()
        .parse(markdown)
        .accept(
            new AbstractVisitor() {
              private final StringBuilder words = new StringBuilder();

              @Override
              public void visit(Heading heading) {
                words.setLength(0);
                visitChildren(heading);
                page.anchors().add(anchors.generateId(words.toString()));
              }

              @Override
              public void visit(Text text) {
                words.append(text.getLiteral());
              }

              @Override
              public void visit(Code code) {
                words.append(code.getLiteral());
              }

              @Override
              public void visit(Link link) {
                page.destinations().add(link.getDestination());
                visitChildren(link);
              }

              @Override
              public void visit(Image image) {
                page.destinations().add(image.getDestination());
              }
            });
    return page;
  }
}
