// While the file $FULL_FLAG exists, no regular file may grow: the write fails with ENOSPC.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static int full(int fd, off_t end) {
  struct stat s;
  return fd > 2 && !access(getenv("FULL_FLAG"), F_OK) && !fstat(fd, &s) && S_ISREG(s.st_mode) && end > s.st_size;
}
ssize_t pwrite(int fd, const void *b, size_t n, off_t at) {
  static ssize_t (*real)(int, const void *, size_t, off_t);
  if (!real) real = dlsym(RTLD_NEXT, "pwrite");
  if (full(fd, at + n)) { errno = ENOSPC; return -1; }
  return real(fd, b, n, at);
}
