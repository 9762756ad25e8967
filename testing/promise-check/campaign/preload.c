// An LD_PRELOAD library that shifts the wall clock and slows the disk. preload.py controls it
// through the file that the environment variable FAULT_CONTROL names.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000LL

struct control {
  int64_t clock_offset_nanos;
  int64_t sync_delay_nanos;
  int64_t write_nanos_per_byte;
};

// Applies to calls from the constructors of other libraries, which can precede map_control.
static const struct control no_faults;
static const volatile struct control *control = &no_faults;

__attribute__((constructor)) static void map_control(void) {
  const char *path = getenv("FAULT_CONTROL");
  int fd = path ? open(path, O_RDONLY) : -1;
  void *mapping = mmap(NULL, sizeof(struct control), PROT_READ, MAP_SHARED, fd, 0);
  if (mapping == MAP_FAILED) {
    perror("cannot map the file in FAULT_CONTROL");
    exit(EXIT_FAILURE);
  }
  control = mapping;
  close(fd);
}

static struct timespec create_timespec(int64_t nanos) {
  return (struct timespec){nanos / NANOS_PER_SECOND, nanos % NANOS_PER_SECOND};
}

static void sleep_nanos(int64_t nanos) {
  struct timespec remainder = create_timespec(nanos);
  while (nanos > 0 && nanosleep(&remainder, &remainder) != 0) {
  }
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
  static int (*real_clock_gettime)(clockid_t, struct timespec *);
  if (!real_clock_gettime) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int result = real_clock_gettime(clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME) {
    int64_t nanos = time->tv_sec * NANOS_PER_SECOND + time->tv_nsec;
    *time = create_timespec(nanos + control->clock_offset_nanos);
  }
  return result;
}

int fsync(int fd) {
  sleep_nanos(control->sync_delay_nanos);
  return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
  sleep_nanos(control->sync_delay_nanos);
  return syscall(SYS_fdatasync, fd);
}

ssize_t pwrite64(int fd, const void *buffer, size_t byte_count, off64_t offset) {
  sleep_nanos(control->write_nanos_per_byte * byte_count);
  return syscall(SYS_pwrite64, fd, buffer, byte_count, offset);
}
