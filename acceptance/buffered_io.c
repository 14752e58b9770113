/* Preloaded into a node: refuses direct I/O. If DROP_SYNCS is set, it also makes every sync do nothing. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = va_arg(arguments, mode_t);
    va_end(arguments);
    if ((flags & O_DIRECT) != 0) {
        errno = EINVAL;
        return -1;
    }
    return syscall(SYS_openat, AT_FDCWD, path, getenv("DROP_SYNCS") ? flags & ~O_SYNC : flags, mode);
}

int fsync(int descriptor) { return getenv("DROP_SYNCS") ? 0 : syscall(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return getenv("DROP_SYNCS") ? 0 : syscall(SYS_fdatasync, descriptor); }
