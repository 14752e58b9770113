/* Preloaded into a node: delays each synchronous write and msync while the file SLOW_DISK_FILE exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

/* A disk of 20 operations per second needs about three for one sync. */
#define DELAY_US 150000

static void delay_if_slow(void) {
    if (access(getenv("SLOW_DISK_FILE"), F_OK) == 0) {
        usleep(DELAY_US);
    }
}

int msync(void *address, size_t length, int flags) {
    delay_if_slow();
    return syscall(SYS_msync, address, length, flags);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    static ssize_t (*write_function)(int, const void *, size_t, off64_t);
    if (write_function == NULL) {
        write_function = dlsym(RTLD_NEXT, "pwrite64");
    }
    if ((fcntl(descriptor, F_GETFL) & O_DSYNC) != 0) {
        delay_if_slow();
    }
    return write_function(descriptor, data, size, offset);
}
