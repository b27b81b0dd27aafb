// Makes the files under $SICK_DISK slow or hung for the process that preloads this.
//
// While the file "$SICK_DISK.rates" exists, it holds the bytes a second for reads and for writes. 0 hangs, and -1 is
// healthy. Each call that is held up adds a byte to "$SICK_DISK.struck".

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum direction { READ, WRITE };

static const char *folder;
static char rates_file[PATH_MAX], struck_file[PATH_MAX];
static pthread_mutex_t spindle = PTHREAD_MUTEX_INITIALIZER;

// A worker first asks the page cache with preadv2, past the C library. Here nothing is ever found in the cache.
__attribute__((constructor)) static void set_up(void) {
    folder = getenv("SICK_DISK");
    snprintf(rates_file, PATH_MAX, "%s.rates", folder);
    snprintf(struck_file, PATH_MAX, "%s.struck", folder);
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) abort();
}

static long rate(enum direction direction) {
    long rates[2] = {-1, -1};
    FILE *file = fopen(rates_file, "r");
    if (!file) return -1;
    int found = fscanf(file, "%ld %ld", &rates[READ], &rates[WRITE]);
    fclose(file);
    return found == 2 ? rates[direction] : -1;
}

static int is_on_the_disk(int descriptor) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, PATH_MAX - 1) > 0 && !strncmp(path, folder, strlen(folder)) && path[strlen(folder)] == '/';
}

static void hold_up(int descriptor, enum direction direction, size_t bytes) {
    if (rate(direction) < 0 || !is_on_the_disk(descriptor)) return;
    int struck = open(struck_file, O_WRONLY | O_CREAT | O_APPEND, 0644);
    syscall(SYS_write, struck, ".", 1);
    close(struck);

    long bytes_per_s;
    while ((bytes_per_s = rate(direction)) == 0) usleep(200000);
    if (bytes_per_s < 0) return;
    pthread_mutex_lock(&spindle);
    usleep(bytes * 1000000 / bytes_per_s);
    pthread_mutex_unlock(&spindle);
}

ssize_t read(int descriptor, void *buffer, size_t bytes) {
    hold_up(descriptor, READ, bytes);
    return syscall(SYS_read, descriptor, buffer, bytes);
}

ssize_t pread64(int descriptor, void *buffer, size_t bytes, off64_t offset) {
    hold_up(descriptor, READ, bytes);
    return syscall(SYS_pread64, descriptor, buffer, bytes, offset);
}

ssize_t write(int descriptor, const void *buffer, size_t bytes) {
    hold_up(descriptor, WRITE, bytes);
    return syscall(SYS_write, descriptor, buffer, bytes);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t bytes, off64_t offset) {
    hold_up(descriptor, WRITE, bytes);
    return syscall(SYS_pwrite64, descriptor, buffer, bytes, offset);
}

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    size_t bytes = 0;
    for (int part = 0; part < count; part++) bytes += parts[part].iov_len;
    hold_up(descriptor, WRITE, bytes);
    return syscall(SYS_writev, descriptor, parts, count);
}
