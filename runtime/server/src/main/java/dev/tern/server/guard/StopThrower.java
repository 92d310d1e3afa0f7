package dev.tern.server.guard;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tern.api.spi.RunStopped;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Throws a stop into another thread through the JVM's tool interface, as a debugger would.
 *
 * <p>It is a thread because the current thread is the one object that native code can find without
 * being handed it. The other two are read from its fields.
 */
@SuppressWarnings("restricted")
abstract class StopThrower extends Thread {
  private static final Logger LOG = LoggerFactory.getLogger(StopThrower.class);

  // Places in the function tables of jni.h and jvmti.h, counted from 0.
  private static final int VM_GET_ENV = 6;
  private static final int JNI_GET_VERSION = 4;
  private static final int JNI_NEW_GLOBAL_REF = 21;
  private static final int JNI_DELETE_GLOBAL_REF = 22;
  private static final int JNI_GET_OBJECT_CLASS = 31;
  private static final int JNI_GET_FIELD_ID = 94;
  private static final int JNI_GET_OBJECT_FIELD = 95;
  private static final int TOOL_SUSPEND_THREAD = 4;
  private static final int TOOL_RESUME_THREAD = 5;
  private static final int TOOL_STOP_THREAD = 6;
  private static final int TOOL_GET_CURRENT_THREAD = 17;
  private static final int TOOL_ADD_CAPABILITIES = 141;

  private static final long JNI_VERSION = 0x00150000;
  private static final long TOOL_VERSION = 0x30010200;
  private static final long CAN_SIGNAL_AND_SUSPEND = 1L << 10 | 1L << 20;

  private static volatile boolean unavailable;

  final Thread target;
  final RunStopped reason;

  StopThrower(Thread target, RunStopped reason) {
    super("tern-forced-stop");
    this.target = target;
    this.reason = reason;
    setDaemon(true);
  }

  /** Whether a throw would arrive at once, and in code that the application itself has called. */
  abstract boolean mayThrowNow();

  /** While the target is suspended. */
  void beforeThrow() {}

  /** Once it goes on again. */
  void afterThrow() {}

  @Override
  public void run() {
    if (unavailable || !mayThrowNow()) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      force(arena);
    } catch (RuntimeException | LinkageError e) {
      unavailable = true;
      LOG.error("This JVM cannot stop code outside the application's own classes", e);
    }
  }

  /**
   * Links the native calls ahead of need. That takes tens of milliseconds, and while a run is
   * filling the heap, each few of them come only after a whole collection.
   */
  static void prepare() {
    try (Arena arena = Arena.ofConfined()) {
      var _ = arena.allocateFrom("the name of a field");
      rehearse(Jvm.environment(JNI_VERSION), arena.allocateFrom(JAVA_LONG, 0, 0));
    } catch (RuntimeException | LinkageError e) {
      LOG.debug("Force is unlikely to work on this JVM", e);
    }
  }

  private static void rehearse(long jni, MemorySegment memory) {
    for (int i = 0; i < 200; i++) {
      Jvm.call(jni, JNI_GET_VERSION, memory.get(JAVA_LONG, 0), 0, 0);
    }
  }

  private void force(Arena arena) {
    long jni = Jvm.environment(JNI_VERSION);
    long tool = Jvm.tool();
    MemorySegment out = arena.allocate(JAVA_LONG);
    // A local reference lasts only until this thread next returns from a native method, as it does
    // when the JVM links something. So each step is rehearsed, and each result made global at once.
    rehearse(jni, out);
    Jvm.require(Jvm.call(tool, TOOL_GET_CURRENT_THREAD, out.address(), 0, 0));
    long self = keep(jni, out.get(JAVA_LONG, 0));
    long type = keep(jni, Jvm.call(jni, JNI_GET_OBJECT_CLASS, self, 0, 0));
    long thread = field(jni, self, type, "target", Thread.class, arena);
    long error = field(jni, self, type, "reason", RunStopped.class, arena);
    try {
      if ((int) Jvm.call(tool, TOOL_SUSPEND_THREAD, thread, 0, 0) == 0) {
        throwIntoSuspended(thread, error);
      }
    } finally {
      for (long reference : new long[] {self, type, thread, error}) {
        Jvm.call(jni, JNI_DELETE_GLOBAL_REF, reference, 0, 0);
      }
    }
  }

  private void throwIntoSuspended(long thread, long error) {
    try {
      if (!mayThrowNow()) {
        return;
      }
      beforeThrow();
      long status = Jvm.call(Jvm.tool(), TOOL_STOP_THREAD, thread, error, 0);
      // A virtual thread takes a throw only while it has a carrier.
      Jvm.require(target.isVirtual() ? 0 : status);
    } finally {
      Jvm.call(Jvm.tool(), TOOL_RESUME_THREAD, thread, 0, 0);
    }
    afterThrow();
  }

  /** Whether a frame's code shares its state with the rest of the node. */
  static boolean isShared(StackTraceElement frame) {
    String type = frame.getClassName();
    return type.startsWith("dev.tern.core.")
        || type.startsWith("ch.qos.logback.")
        || type.equals(ActorThread.class.getName())
        || type.equals(MonitorQueues.class.getName())
        || WeavingLoader.loadsClass(frame)
        || initializesSharedClass(frame);
  }

  /** A class of the JDK whose initializer throws is of no use to anybody until a restart. */
  private static boolean initializesSharedClass(StackTraceElement frame) {
    return frame.getMethodName().equals("<clinit>")
        && frame.getModuleName() instanceof String module
        && (module.startsWith("java.") || module.startsWith("jdk."));
  }

  private static long field(long jni, long self, long type, String name, Class<?> of, Arena arena) {
    long id =
        Jvm.call(
            jni,
            JNI_GET_FIELD_ID,
            type,
            arena.allocateFrom(name).address(),
            arena.allocateFrom(of.descriptorString()).address());
    return keep(jni, Jvm.call(jni, JNI_GET_OBJECT_FIELD, self, id, 0));
  }

  private static long keep(long jni, long local) {
    return Jvm.call(jni, JNI_NEW_GLOBAL_REF, local, 0, 0);
  }

  /** The JVM's native interfaces. */
  static final class Jvm {
    /** Every function used takes at most four words, and C ignores those that are left over. */
    private static final MethodHandle FUNCTION =
        Linker.nativeLinker()
            .downcallHandle(
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final long VM = find();
    private static long tool;

    /** A JVM with its tool interface open is a little slower, so that waits for the first stop. */
    static synchronized long tool() {
      if (tool == 0) {
        tool = openTool();
      }
      return tool;
    }

    private static long find() {
      Path library =
          Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
      MemorySegment function =
          SymbolLookup.libraryLookup(library, Arena.global()).findOrThrow("JNI_GetCreatedJavaVMs");
      MemorySegment out = Arena.global().allocate(JAVA_LONG, 2);
      require(invoke(function.address(), out.address(), 1, out.address() + Long.BYTES, 0));
      return out.get(JAVA_LONG, 0);
    }

    private static long openTool() {
      try {
        // Installs the handler without which the signal would end the process.
        Class.forName("sun.nio.ch.NativeThread");
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException(e);
      }
      long opened = environment(TOOL_VERSION);
      MemorySegment wanted = Arena.global().allocateFrom(JAVA_LONG, CAN_SIGNAL_AND_SUSPEND, 0);
      require(call(opened, TOOL_ADD_CAPABILITIES, wanted.address(), 0, 0));
      return opened;
    }

    static long environment(long version) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment out = arena.allocate(JAVA_LONG);
        require(call(VM, VM_GET_ENV, out.address(), version, 0));
        return out.get(JAVA_LONG, 0);
      }
    }

    static long call(long environment, int function, long a, long b, long c) {
      long table = MEMORY.get(JAVA_LONG, environment);
      return invoke(
          MEMORY.get(JAVA_LONG, table + (long) function * Long.BYTES), environment, a, b, c);
    }

    static long invoke(long function, long a, long b, long c, long d) {
      try {
        return (long) FUNCTION.invokeExact(MemorySegment.ofAddress(function), a, b, c, d);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }

    static void require(long status) {
      if ((int) status != 0) {
        throw new IllegalStateException("the JVM answered with error " + (int) status);
      }
    }
  }
}
