/* Steps the wall clock. The monotonic clock runs on, as it would. */
#include "shim.h"

#include <pthread.h>
#include <sys/time.h>
#include <time.h>

static const int64_t NS_A_SECOND = 1000000000;

/* No machine has been up for this long, so a later deadline is on the wall clock. */
static const time_t EARLIEST_WALL_SECOND = 1000000000;

static struct timespec shifted(struct timespec time, int64_t ns) {
  int64_t fraction = time.tv_nsec + ns % NS_A_SECOND + NS_A_SECOND;
  return (struct timespec){time.tv_sec + ns / NS_A_SECOND + fraction / NS_A_SECOND - 1, fraction % NS_A_SECOND};
}

HOOK int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = REAL(clock_gettime)(clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    *time = shifted(*time, control->clock_offset_ns);
  }
  return result;
}

HOOK int gettimeofday(struct timeval *time, void *zone) {
  struct timespec now;
  int result = clock_gettime(CLOCK_REALTIME, &now);
  *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return result;
}

HOOK time_t time(time_t *seconds) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return seconds ? (*seconds = now.tv_sec) : now.tv_sec;
}

/* The kernel still keeps true time, so a deadline on the stepped clock has to be stepped back. */
HOOK int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  struct timespec until = deadline->tv_sec < EARLIEST_WALL_SECOND ? *deadline : shifted(*deadline, -control->clock_offset_ns);
  static __typeof__(pthread_cond_timedwait) *real;
  /* On x86-64 the name alone may find the version from before 2003. */
  if (!real) real = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2") ?: dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  return real(condition, mutex, &until);
}
