package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.Task;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends a batch to a leader's log on the calling thread, which never waits for the disk. JRaft's
 * public way passes each task through a thread whose only job is to form batches: two more wake-ups
 * a batch, and its messages miss the write that carries the barriers. This reaches the private
 * method behind that thread, so a JRaft that renames it fails every test at once.
 */
public final class DirectAppend {
  private static final Method EXECUTE;
  private static final Constructor<?> NEW_SLOT;
  private static final Field ENTRY;
  private static final Field DONE;
  private static final Field EXPECTED_TERM;

  static {
    try {
      Class<?> slot = Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure");
      EXECUTE = opened(NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class));
      NEW_SLOT = opened(slot.getDeclaredConstructor());
      ENTRY = opened(slot.getDeclaredField("entry"));
      DONE = opened(slot.getDeclaredField("done"));
      EXPECTED_TERM = opened(slot.getDeclaredField("expectedTerm"));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the JRaft that Tern was built for; use 1.4.1", e);
    }
  }

  private DirectAppend() {}

  public static void append(NodeImpl node, List<Task> tasks) {
    try {
      List<Object> slots = new ArrayList<>(tasks.size());
      for (Task task : tasks) {
        LogEntry entry = new LogEntry();
        entry.setData(task.getData());
        Object slot = NEW_SLOT.newInstance();
        ENTRY.set(slot, entry);
        DONE.set(slot, task.getDone());
        EXPECTED_TERM.setLong(slot, task.getExpectedTerm());
        slots.add(slot);
      }
      EXECUTE.invoke(node, slots);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("JRaft failed to append", e);
    }
  }

  private static <T extends AccessibleObject> T opened(T member) {
    member.setAccessible(true);
    return member;
  }
}
