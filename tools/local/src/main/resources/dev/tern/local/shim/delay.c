/* Makes loopback as slow as the network between machines, if TERN_SHIM_LAN_US is set.
 *
 * A send is copied into a queue, and a thread named "wire" passes it on that much later, less up to
 * a sixth so that one wake-up serves several. A client has no shim, so what goes to a client waits
 * twice as long, for both ways. This is for runs without faults: a sender is never held back, one
 * full socket holds up the others, and closing a socket sends what it has queued at once. */
#include "shim.h"

#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <time.h>

enum { MAX_DELAY_US = 1000000, FULL_SOCKET_WAIT_MS = 2000, SENT = -1 };
static const int64_t NS_A_SECOND = 1000000000;

struct packet {
  struct packet *next;
  int64_t due_ns;
  int fd; /* Or SENT. */
  size_t length;
  char bytes[];
};

/* All in one queue wait equally long, so it is in the order in which they fall due. */
struct queue {
  struct packet *first, *last;
};
static struct queue to_servers, to_clients;

enum peer { NOT_KNOWN, NOT_A_SOCKET, SERVER, CLIENT };
static char peers[MAX_FDS];
static int64_t delay_ns;

/* Whoever sends takes send_lock first, so that a socket's bytes leave in order. */
static pthread_mutex_t send_lock = PTHREAD_MUTEX_INITIALIZER, queue_lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void set_up_delay(void) {
  const char *text = getenv("TERN_SHIM_LAN_US");
  if (!text) return;
  char *end;
  long us = strtol(text, &end, 10);
  if (*end || us < 0 || us > MAX_DELAY_US) {
    fprintf(stderr, "TERN_SHIM_LAN_US must be a whole number from 0 to %d, and is '%s'\n", MAX_DELAY_US, text);
    _exit(1);
  }
  delay_ns = 1000 * us;
}

static int64_t now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * NS_A_SECOND + now.tv_nsec;
}

/* The sender was told that this had left, so a stream that cannot take it is ended. */
static void deliver(struct packet *packet) {
  for (size_t sent = 0; packet->fd != SENT && sent < packet->length;) {
    ssize_t count = syscall(SYS_sendto, packet->fd, packet->bytes + sent, packet->length - sent, MSG_NOSIGNAL | MSG_DONTWAIT, NULL, 0);
    if (count >= 0) {
      sent += count;
    } else if (errno != EAGAIN || poll(&(struct pollfd){packet->fd, POLLOUT}, 1, FULL_SOCKET_WAIT_MS) == 0) {
      syscall(SYS_shutdown, packet->fd, SHUT_RDWR);
      break;
    }
  }
  packet->fd = SENT;
}

/* Sends what is due by then, and brings *wake_ns forward to when the next one is. */
static void deliver_due(struct queue *queue, int64_t by_ns, int64_t *wake_ns) {
  for (;;) {
    pthread_mutex_lock(&queue_lock);
    struct packet *packet = queue->first;
    bool due = packet && packet->due_ns <= by_ns;
    if (due) queue->first = packet->next;
    else if (packet && packet->due_ns < *wake_ns) *wake_ns = packet->due_ns;
    pthread_mutex_unlock(&queue_lock);
    if (!due) return;
    deliver(packet);
    free(packet);
  }
}

/* The delay is fixed, so a sleep of one delay misses nothing, and no sender need wake this thread. */
static void *run_wire(void *unused) {
  prctl(PR_SET_NAME, "wire");
  for (;;) {
    int64_t now = now_ns(), wake_ns = now + delay_ns;
    pthread_mutex_lock(&send_lock);
    deliver_due(&to_servers, now + delay_ns / 6, &wake_ns);
    deliver_due(&to_clients, now + delay_ns / 6, &wake_ns);
    pthread_mutex_unlock(&send_lock);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){wake_ns / NS_A_SECOND, wake_ns % NS_A_SECOND}, NULL);
  }
  return unused;
}

static void start_wire(void) { pthread_create(&(pthread_t){0}, NULL, run_wire, NULL); }

static enum peer find_peer(int fd) {
  struct sockaddr_in end;
  if (syscall(SYS_getpeername, fd, &end, &(socklen_t){sizeof end}) != 0 || end.sin_family != AF_INET) return NOT_A_SOCKET;
  return joins_servers(fd) ? SERVER : CLIENT;
}

static bool is_delayed(int fd) { return delay_ns > 0 && fd >= 0 && fd < MAX_FDS; }

static struct queue *queue_of(int fd) {
  return peers[fd] == SERVER ? &to_servers : peers[fd] == CLIENT ? &to_clients : NULL;
}

bool delay_takes_send(int fd, const struct iovec *parts, size_t count, ssize_t *result) {
  static pthread_once_t started = PTHREAD_ONCE_INIT;
  if (!is_delayed(fd)) return false;
  if (peers[fd] == NOT_KNOWN) peers[fd] = find_peer(fd);
  struct queue *queue = queue_of(fd);
  if (!queue) return false;
  pthread_once(&started, start_wire);

  struct packet *packet = malloc(sizeof *packet + total_length(parts, count));
  *packet = (struct packet){.due_ns = now_ns() + (queue == &to_clients ? 2 : 1) * delay_ns, .fd = fd};
  for (size_t i = 0; i < count; i++) {
    memcpy(packet->bytes + packet->length, parts[i].iov_base, parts[i].iov_len);
    packet->length += parts[i].iov_len;
  }
  *result = packet->length;

  pthread_mutex_lock(&queue_lock);
  if (queue->first) queue->last->next = packet;
  else queue->first = packet;
  queue->last = packet;
  pthread_mutex_unlock(&queue_lock);
  return true;
}

static void deliver_at_once(int fd) {
  struct queue *queue = is_delayed(fd) ? queue_of(fd) : NULL;
  if (!queue) return;
  pthread_mutex_lock(&send_lock);
  pthread_mutex_lock(&queue_lock);
  for (struct packet *packet = queue->first; packet; packet = packet->next) {
    if (packet->fd == fd) deliver(packet);
  }
  pthread_mutex_unlock(&queue_lock);
  pthread_mutex_unlock(&send_lock);
}

HOOK int shutdown(int fd, int how) {
  deliver_at_once(fd);
  return syscall(SYS_shutdown, fd, how);
}

void delay_forget(int fd) {
  deliver_at_once(fd);
  if (is_delayed(fd)) peers[fd] = NOT_KNOWN;
}
