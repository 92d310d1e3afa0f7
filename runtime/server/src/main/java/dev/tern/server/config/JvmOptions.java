package dev.tern.server.config;

import java.util.List;

/** How to launch a node's JVM. */
public final class JvmOptions {
  /** Takes one argument, the configuration file. */
  public static final String MAIN_CLASS = "dev.tern.server.NodeMain";

  private JvmOptions() {}

  /** Prints the recommended options, one a line, for a script that launches a node. */
  static void main() {
    recommended().forEach(System.out::println);
    AotCache.ofInstallation()
        .filter(AotCache::exists)
        .map(AotCache::option)
        .ifPresent(System.out::println);
  }

  /**
   * The recommended options, other than the size of the heap. Do not add {@code
   * -XX:+ExitOnOutOfMemoryError}: with it, one actor's huge array ends node after node.
   */
  public static List<String> recommended() {
    return List.of(
        // epoll and RocksDB are native libraries, and Netty's buffers are cheapest through Unsafe.
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Dio.netty.leakDetection.level=disabled",
        // Named, because on a small machine the JVM would pick the serial collector.
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=10",
        // A pause copies only the calls in hand, so a small young generation makes more, not
        // shorter.
        "-XX:+UnlockExperimentalVMOptions",
        "-XX:G1NewSizePercent=25",
        "-XX:MaxTenuringThreshold=2",
        // An array of half a region or more starts collections, and a large state is such an array.
        "-XX:G1HeapRegionSize=4m",
        // Above all of Tern's classes. Otherwise one that is loaded late, as in a fault, starts a
        // marking of the whole heap.
        "-XX:MetaspaceSize=256m",
        // A node has no classes to unload, and looking for them is most of a marking's last pause.
        "-XX:-ClassUnloadingWithConcurrentMark",
        "-XX:+UseCompactObjectHeaders",
        "-XX:+UseTransparentHugePages",
        // With less inlining the optimizing compiler has under half the work; see journal/peak.md.
        "-XX:FreqInlineSize=120",
        "-XX:InlineSmallCode=1000",
        "-XX:MaxInlineLevel=9",
        // So that all the compiler's threads are there when the node lowers their priority.
        "-XX:-UseDynamicNumberOfCompilerThreads",
        // Otherwise an actor's frequent exception soon comes without a stack.
        "-XX:-OmitStackTraceInFastThrow",
        // Otherwise the JVM writes its counters to a mapped file, and a slow disk stalls
        // safepoints.
        "-XX:+PerfDisableSharedMem");
  }
}
