// Makes the reads or the writes of chosen files hang, fail or go wrong, for the process that preloads this.
//
// See `SickFiles` in sickness.py for the variables.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int exists(const char *ending) {
    char path[4096];
    snprintf(path, sizeof path, "%s.%s", getenv("SICK_MARK"), ending);
    return !access(path, F_OK);
}

static long cpu_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

// Of the processes that share a mark, only the first to make such a call is sick. The mark is a link to its name.
static int fails(const char *call, int descriptor) {
    char link[64], path[4096] = "", sick[64] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (strcmp(call, getenv("SICK_CALL")) || readlink(link, path, 4095) < 0 || fnmatch(getenv("SICK_FILES"), path, 0)) return 0;
    if (symlink(getenv("SICK_NAME"), getenv("SICK_MARK")) && (readlink(getenv("SICK_MARK"), sick, 63) < 0 || strcmp(sick, getenv("SICK_NAME")))) return 0;
    if ((errno = atoi(getenv("SICK_ERROR")))) return 1;
    // With "noisy", the waiting thread is charged 15 ms of CPU every 3 s, as interrupts or page faults might.
    for (int turn = 1; !exists("healed"); turn++, usleep(100000))
        if (turn % 30 == 0 && exists("noisy"))
            for (long until = cpu_ms() + 15; cpu_ms() < until;) {}
    return 0;
}

ssize_t read(int d, void *b, size_t n) { return fails("read", d) ? -1 : syscall(SYS_read, d, b, n); }
ssize_t pread64(int d, void *b, size_t n, off64_t at) { return fails("read", d) ? -1 : syscall(SYS_pread64, d, b, n, at); }
ssize_t write(int d, const void *b, size_t n) {
    if (n > 16 && fails("garble", d) && lseek(d, 0, SEEK_CUR) == 0) return syscall(SYS_write, d, "not a real block", 16);
    return fails("write", d) ? -1 : syscall(SYS_write, d, b, n);
}
ssize_t pwrite64(int d, const void *b, size_t n, off64_t at) { return fails("write", d) ? -1 : syscall(SYS_pwrite64, d, b, n, at); }
