/* Preloaded into a replica. While the file named by BAD_DISK exists, syncs take 0.3 to 3 s, or fail
   for lack of space if that file is not empty. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_badly(long call, int fd) {
  struct stat flag;
  if (stat(getenv("BAD_DISK"), &flag) == 0) {
    if (flag.st_size > 0) {
      errno = ENOSPC;
      return -1;
    }
    usleep(300000 + (random() ^ getpid() * 7919L) % 2700000);
  }
  return syscall(call, fd);
}

int fsync(int fd) { return sync_badly(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_badly(SYS_fdatasync, fd); }
