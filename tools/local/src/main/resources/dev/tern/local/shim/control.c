/* Maps the files through which the shim is steered and observed. */
#include "shim.h"

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

/* Other libraries may call a hook before this one has been set up. */
static struct control no_faults;
const volatile struct control *control = &no_faults;

void *map_file(const char *variable, size_t bytes) {
  const char *path = getenv(variable);
  int fd = path ? syscall(SYS_openat, AT_FDCWD, path, O_RDWR | O_CLOEXEC) : -1;
  bool sized = fd >= 0 && syscall(SYS_ftruncate, fd, bytes) == 0;
  void *memory = sized ? mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0) : MAP_FAILED;
  if (memory == MAP_FAILED) {
    /* Running on would let a fault test pass with no faults in it. */
    fprintf(stderr, "The fault shim cannot map the file named by %s: %m\n", variable);
    _exit(1);
  }
  syscall(SYS_close, fd);
  return memory;
}

void count_sync(void) { __atomic_fetch_add((int64_t *)&control->syncs, 1, __ATOMIC_RELAXED); }

__attribute__((constructor)) static void set_up_control(void) {
  control = map_file("TERN_SHIM_CONTROL", sizeof(struct control));
}
