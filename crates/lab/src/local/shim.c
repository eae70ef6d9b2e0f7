/* Loaded into each node with LD_PRELOAD, to break its disk and its clock from outside.
 *
 * The file named by CHECK_CONTROL is mapped into memory, so the injector can change it while the
 * node runs. The shim never reports a write as durable that is not. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SOUND, SLOW, FULL, EXHAUSTED, FAILING, HUNG };
enum { SECTOR = 512, FILES = 1 << 20, BILLION = 1000000000 };

/* As in shim.rs. */
static volatile struct control {
    int64_t disk, sync_delay_us, power_is_off, clock_offset_us, monotonic_offset_us, peer_port,
        calls_struck;
} idle, *control = &idle;

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static void divert_vdso(void);
/* Once the power has gone, it stays gone for this process. */
static volatile int has_lost_power;
/* By descriptor: a write was dropped, which the next sync must report. */
static volatile char has_dropped[FILES];

__attribute__((constructor)) static void attach(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    const char *path = getenv("CHECK_CONTROL");
    int fd = path ? open(path, O_RDWR) : -1;
    if (fd < 0) return;
    void *mapped = mmap(0, sizeof idle, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (mapped != MAP_FAILED) control = mapped;
    close(fd);
    divert_vdso();
}

static void strike(void) { __sync_fetch_and_add(&control->calls_struck, 1); }

static int fail(int error) {
    strike();
    errno = error;
    return -1;
}

static void shift(struct timespec *now, int64_t micros) {
    int64_t nanos = now->tv_sec * BILLION + now->tv_nsec + micros * 1000;
    now->tv_sec = nanos / BILLION;
    now->tv_nsec = nanos % BILLION;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int64_t offset;
    int result;
    /* A thread that is suspended in between must not add the new offset to the old time. */
    do {
        offset = control->clock_offset_us;
        result = real_clock_gettime ? real_clock_gettime(clock, now)
                                    : syscall(SYS_clock_gettime, clock, now);
    } while (offset != control->clock_offset_us);
    if (result == 0 && offset && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        strike();
        shift(now, offset);
    }
    return result;
}

/* Stands in for the vDSO's clock_gettime, which returns a negated errno. */
static int vdso_clock_gettime(clockid_t clock, struct timespec *now) {
    static int64_t felt;
    static int64_t latest;
    int64_t offset;
    do {
        offset = control->monotonic_offset_us;
        if (syscall(SYS_clock_gettime, clock, now) != 0) return -errno;
    } while (offset != control->monotonic_offset_us);
    if (clock != CLOCK_MONOTONIC_RAW) return 0;
    if (offset != felt) strike();
    shift(now, felt = offset);
    /* The clock never goes back, even for a thread that ran on into its node's suspension. */
    int64_t nanos = now->tv_sec * BILLION + now->tv_nsec, seen = 0;
    while (seen < nanos && !__atomic_compare_exchange_n(&latest, &seen, nanos, 0, __ATOMIC_SEQ_CST,
                                                        __ATOMIC_SEQ_CST)) {
    }
    if (seen > nanos) *now = (struct timespec){seen / BILLION, seen % BILLION};
    return 0;
}

/* A node reads its monotonic clock straight from the vDSO, where no preloaded symbol reaches. So this
 * writes a jump over the start of this process's own copy. Where it cannot, the fault goes unfelt,
 * which the report says. */
static void divert_vdso(void) {
#ifdef __x86_64__
    void *vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
    void *entry = vdso ? dlsym(vdso, "__vdso_clock_gettime") : NULL;
    int memory = entry ? open("/proc/self/mem", O_WRONLY) : -1;
    if (memory < 0) return;
    /* jmp *0(%rip), and then the address. */
    uint8_t code[14] = {0xff, 0x25};
    uintptr_t target = (uintptr_t)vdso_clock_gettime;
    memcpy(code + 6, &target, sizeof target);
    syscall(SYS_pwrite64, memory, code, sizeof code, (off_t)entry);
    close(memory);
#endif
}

/* Each sector reaches the disk or not, at random. */
static ssize_t write_torn(int fd, const char *bytes, size_t count, off64_t offset) {
    has_lost_power = 1;
    strike();
    for (size_t done = 0, part; done < count; done += part) {
        struct timespec now;
        clock_gettime(CLOCK_MONOTONIC, &now);
        part = SECTOR - (offset + done) % SECTOR;
        if (part > count - done) part = count - done;
        if (__builtin_parityl(now.tv_nsec))
            syscall(SYS_pwrite64, fd, bytes + done, part, offset + done);
    }
    return count;
}

static void wait_for_disk(void) {
    if (control->disk == HUNG) strike();
    while (control->disk == HUNG) usleep(2000);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    struct stat file;
    wait_for_disk();
    if (control->power_is_off || has_lost_power) return write_torn(fd, bytes, count, offset);
    if (control->disk == FULL && fstat(fd, &file) == 0 && offset + (off64_t)count > file.st_size)
        return fail(ENOSPC);
    if (control->disk == EXHAUSTED) return fail(ENOSPC);
    if (control->disk == FAILING && fd >= 0 && fd < FILES) {
        has_dropped[fd] = 1;
        return count;
    }
    return syscall(SYS_pwrite64, fd, bytes, count, offset);
}

static int sync_by(long call, int fd) {
    wait_for_disk();
    while (has_lost_power) pause();
    /* As on Linux, only the first sync reports the loss, and a second one would succeed. */
    if (fd >= 0 && fd < FILES && has_dropped[fd]) {
        has_dropped[fd] = 0;
        return fail(EIO);
    }
    if (control->disk == SLOW) {
        strike();
        usleep(control->sync_delay_us);
    }
    return syscall(call, fd);
}

int fsync(int fd) { return sync_by(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }

/* A socket that is bound already stays so. */
int connect(int fd, const struct sockaddr *to, socklen_t size) {
    if (control->peer_port && to->sa_family == AF_INET &&
        ((const struct sockaddr_in *)to)->sin_addr.s_addr == htonl(INADDR_LOOPBACK)) {
        struct sockaddr_in from = {AF_INET, 0, {htonl(0x7f010000 + control->peer_port)}};
        setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
        (void)!bind(fd, (struct sockaddr *)&from, sizeof from);
    }
    return syscall(SYS_connect, fd, to, size);
}
