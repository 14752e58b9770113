/* Preloaded into a node: delays each synchronous write while the file SLOW_DISK_FILE exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

/* A disk of 20 operations per second needs about three for one sync. */
#define DELAY_US 150000

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    static ssize_t (*write_function)(int, const void *, size_t, off64_t);
    if (write_function == NULL) {
        write_function = dlsym(RTLD_NEXT, "pwrite64");
    }
    if ((fcntl(descriptor, F_GETFL) & O_DSYNC) != 0 && access(getenv("SLOW_DISK_FILE"), F_OK) == 0) {
        usleep(DELAY_US);
    }
    return write_function(descriptor, data, size, offset);
}
