/* Preloaded into a subcommand, this interrupts the call with the number INTERRUPT_AT among those that change files.
 * It kills the process, or fails that call if INTERRUPT_WITH is "error". It first says so on the standard error. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_interrupted(void) {
    static atomic_int calls;
    static const char line[] = "INTERRUPTED\n";
    if (calls++ != atoi(getenv("INTERRUPT_AT")) || write(2, line, sizeof line - 1) < 0) {
        return 0;
    }
    if (strcmp(getenv("INTERRUPT_WITH"), "error") != 0) {
        kill(getpid(), SIGKILL);
    }
    errno = EIO;
    return 1;
}

#define WRAP(type, name, parameters, arguments) \
    type name parameters { return is_interrupted() ? -1 : ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments; }

WRAP(int, rename, (const char *from, const char *to), (from, to))
WRAP(int, unlink, (const char *path), (path))
WRAP(int, unlinkat, (int folder, const char *path, int flags), (folder, path, flags))
WRAP(ssize_t, pwrite64, (int file, const void *bytes, size_t size, off64_t at), (file, bytes, size, at))

/* No kill can tell whether a sync was made, and the tests would wait for tens of thousands. */
int fsync(int file) { return is_interrupted() ? -1 : 0; }
int fdatasync(int file) { return is_interrupted() ? -1 : 0; }
