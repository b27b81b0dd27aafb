// Makes chosen calls on files fail or wait, notes others, and sets the clock wrong, for the process that preloads this.
//
// An event is a call and its path, such as "stat /data/in/a.csv". See calls.py for the variables.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct statx;

static int matches(const char *variable, const char *event) {
    return getenv(variable) && !fnmatch(getenv(variable), event, 0);
}

// Marks are links, because making one is atomic, and so a process and its children count together.
static int make_mark(const char *name, long number) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s-%ld", getenv("CALLS_FOLDER"), name, number);
    return !symlink("made", path);
}

static int has_mark(const char *name) {
    char path[PATH_MAX], ignored;
    snprintf(path, sizeof path, "%s/%s-0", getenv("CALLS_FOLDER"), name);
    return readlink(path, &ignored, 1) > 0;
}

static int is_due(void) {
    if (has_mark("healed") || (getenv("CALLS_AFTER") && !has_mark("begun"))) return 0;
    if (!getenv("CALLS_TIMES")) return make_mark("struck", 0), 1;
    for (long time = 0; time < atol(getenv("CALLS_TIMES")); time++)
        if (make_mark("struck", time)) return 1;
    return 0;
}

static void note(const char *event) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/notes", getenv("CALLS_FOLDER"));
    int notes = syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_APPEND | O_CREAT, 0666);
    dprintf(notes, "%s\n", event);
    close(notes);
}

static int fails(const char *call, const char *path) {
    char event[PATH_MAX + 16];
    int before = errno;
    snprintf(event, sizeof event, "%s %s", call, path);
    if (matches("CALLS_AFTER", event)) make_mark("begun", 0);
    if (matches("CALLS_FAIL", event) && is_due()) return errno = atoi(getenv("CALLS_ERROR"));
    while (matches("CALLS_HOLD", event) && is_due()) usleep(20000);
    if (matches("CALLS_NOTE", event)) note(event);
    errno = before;
    return 0;
}

static int fails_at(const char *call, int descriptor) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, PATH_MAX - 1) > 0 && fails(call, path);
}

ssize_t read(int descriptor, void *buffer, size_t bytes) {
    return fails_at("read", descriptor) ? -1 : syscall(SYS_read, descriptor, buffer, bytes);
}

ssize_t pread64(int descriptor, void *buffer, size_t bytes, off64_t offset) {
    return fails_at("read", descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, bytes, offset);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return fails("open", path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int fsync(int descriptor) { return fails_at("sync", descriptor) ? -1 : syscall(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return fsync(descriptor); }

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    // Rust asks about a null path to learn whether the call exists, though the C library declares that nobody does.
    const char *volatile given = path;
    return given && fails("stat", path) ? -1 : syscall(SYS_statx, folder, path, flags, mask, found);
}

DIR *opendir(const char *path) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return fails("list", path) ? NULL : real(path);
}

static const char *command = "";

__attribute__((constructor)) static void note_command(int count, char **arguments) {
    if (count > 1) command = arguments[1];
}

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
    int (*real)(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *) = dlsym(RTLD_NEXT, "pthread_create");
    return fails("thread", command) ? errno : real(thread, attributes, start, argument);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && getenv("CALLS_DAYS_AHEAD")) time->tv_sec += atol(getenv("CALLS_DAYS_AHEAD")) * 86400;
    return result;
}
