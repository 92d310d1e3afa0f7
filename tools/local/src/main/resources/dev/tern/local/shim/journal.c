/* The undo journal: all that is needed to put each file back as it was when last synced.
 *
 * An append costs nothing, since the synced length undoes it. An overwrite first copies the old
 * bytes into a log. The journal is shared memory, so it outlives the process, and UndoJournal.java,
 * which mirrors these structures, applies it.
 *
 * Where a race leaves doubt, a write is kept: a disk may always hold more than was synced. */
#include "shim.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>

enum { MAX_SLOTS = 1 << 14, LOG_BYTES = 64 << 20 };

struct slot {
  uint64_t inode; /* 0 if the slot is free */
  uint64_t synced_length;
  uint64_t synced_sequence; /* records up to this one are obsolete */
  uint64_t guarded_length;  /* the synced length, or what a sync under way will make it */
  uint64_t last_sequence;
  uint64_t writers;
};

/* Followed by the old bytes, padded to a multiple of 8. */
struct record {
  uint64_t slot, sequence, offset, length;
};

static struct journal {
  uint64_t slots_used;
  uint64_t log_used;
  struct slot slots[MAX_SLOTS];
  char log[LOG_BYTES];
} *journal;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static uint64_t sequence;
static uint64_t slots_with_records;

__attribute__((constructor)) static void set_up_journal(void) {
  journal = map_file("TERN_SHIM_JOURNAL", sizeof(struct journal));
}

static uint64_t least(uint64_t a, uint64_t b) { return a < b ? a : b; }

static bool has_records(const struct slot *slot) { return slot->last_sequence > slot->synced_sequence; }

static void retire_records(struct slot *slot, uint64_t up_to) {
  if (up_to <= slot->synced_sequence) return;
  bool had_records = has_records(slot);
  slot->synced_sequence = up_to;
  if (had_records && !has_records(slot)) slots_with_records--;
}

static void shorten(struct slot *slot, uint64_t length) {
  slot->synced_length = least(slot->synced_length, length);
  slot->guarded_length = least(slot->guarded_length, length);
  if (length == 0) retire_records(slot, sequence);
}

static int find(uint64_t inode) {
  for (uint64_t i = 0; i < journal->slots_used; i++) {
    if (journal->slots[i].inode == inode) return i;
  }
  return NO_SLOT;
}

static int allocate(uint64_t inode, uint64_t length) {
  int index = find(0);
  if (index == NO_SLOT && journal->slots_used < MAX_SLOTS) index = journal->slots_used++;
  if (index == NO_SLOT) return NO_SLOT;
  struct slot *slot = &journal->slots[index];
  *slot = (struct slot){.synced_length = length, .guarded_length = length, .synced_sequence = sequence};
  __atomic_store_n(&slot->inode, inode, __ATOMIC_RELEASE);
  return index;
}

int journal_open(int fd) {
  struct stat file;
  if (fstat(fd, &file) != 0 || !S_ISREG(file.st_mode)) return NO_SLOT;
  pthread_mutex_lock(&lock);
  int index = find(file.st_ino);
  if (index == NO_SLOT) index = allocate(file.st_ino, file.st_size);
  if (index != NO_SLOT) {
    /* It may have been opened with O_TRUNC, or be a new file with a deleted one's inode. */
    shorten(&journal->slots[index], file.st_size);
    journal->slots[index].writers++;
  }
  pthread_mutex_unlock(&lock);
  return index;
}

void journal_close(int index, int fd) {
  struct stat file;
  bool known = fstat(fd, &file) == 0;
  pthread_mutex_lock(&lock);
  struct slot *slot = &journal->slots[index];
  bool settled = known && !has_records(slot) && (uint64_t)file.st_size == slot->synced_length;
  if (--slot->writers == 0 && settled) slot->inode = 0;
  pthread_mutex_unlock(&lock);
}

static void save_old_bytes(int index, int fd, uint64_t offset, uint64_t length) {
  uint64_t room = sizeof(struct record) + (length + 7) / 8 * 8;
  if (journal->log_used + room > LOG_BYTES) {
    /* Out of room: behave as a kernel that has written its dirty pages back. */
    journal->log_used = 0;
    for (uint64_t i = 0; i < journal->slots_used; i++) retire_records(&journal->slots[i], sequence);
    if (room > LOG_BYTES) return;
  }
  if (slots_with_records == 0) journal->log_used = 0;

  struct record *record = (struct record *)(journal->log + journal->log_used);
  ssize_t saved = pread(fd, record + 1, length, offset);
  if (saved <= 0) return;
  struct slot *slot = &journal->slots[index];
  if (!has_records(slot)) slots_with_records++;
  slot->last_sequence = ++sequence;
  *record = (struct record){.slot = index, .sequence = sequence, .offset = offset, .length = saved};
  __atomic_store_n(&journal->log_used, journal->log_used + sizeof *record + (saved + 7) / 8 * 8, __ATOMIC_RELEASE);
}

void journal_before_write(int index, int fd, uint64_t offset, uint64_t length) {
  pthread_mutex_lock(&lock);
  uint64_t guarded = journal->slots[index].guarded_length;
  if (offset < guarded && length > 0) save_old_bytes(index, fd, offset, least(length, guarded - offset));
  pthread_mutex_unlock(&lock);
}

void journal_truncated(int index, uint64_t length) {
  pthread_mutex_lock(&lock);
  shorten(&journal->slots[index], length);
  pthread_mutex_unlock(&lock);
}

/* A sync covers the whole file, through whichever descriptor it was written. */
struct sync_point journal_before_sync(int fd) {
  /* Not fstat: once its times have been read, Linux updates the inode on the very next write. */
  struct statx file;
  if (statx(fd, "", AT_EMPTY_PATH, STATX_INO | STATX_SIZE, &file) != 0) return (struct sync_point){.slot = NO_SLOT};
  pthread_mutex_lock(&lock);
  struct sync_point point = {find(file.stx_ino), file.stx_ino, file.stx_size, sequence};
  if (point.slot != NO_SLOT && point.length > journal->slots[point.slot].guarded_length) {
    journal->slots[point.slot].guarded_length = point.length;
  }
  pthread_mutex_unlock(&lock);
  return point;
}

void journal_synced(struct sync_point point) {
  if (point.slot == NO_SLOT) return;
  pthread_mutex_lock(&lock);
  struct slot *slot = &journal->slots[point.slot];
  if (slot->inode == point.inode) {
    uint64_t length = least(point.length, slot->guarded_length);
    if (length > slot->synced_length) slot->synced_length = length;
    retire_records(slot, point.sequence);
  }
  pthread_mutex_unlock(&lock);
}
