// An LD_PRELOAD library that fails or delays the file I/O below IO_FAULT_DIRECTORY, as set in the file IO_FAULT_SETTINGS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { WRITES = 1, SYNCS = 2, READS = 4, METADATA = 8 };

// An error_number of 0 only delays the call.
static volatile struct { int operation_mask, probability_per_mille, error_number, delay_micros, fault_count; } *settings;
static const char *directory;
static dev_t device;

__attribute__((constructor)) static void map_settings(void) {
    struct stat status;
    directory = getenv("IO_FAULT_DIRECTORY");
    if (directory && stat(directory, &status) == 0) {
        int descriptor = open(getenv("IO_FAULT_SETTINGS"), O_RDWR);
        device = status.st_dev;
        settings = mmap(NULL, sizeof *settings, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
        close(descriptor);
    }
}

static int inject_fault(int operation, int descriptor, const char *path) {
    struct stat status;
    if (!settings || !(settings->operation_mask & operation) || (int) arc4random_uniform(1000) >= settings->probability_per_mille
        || (path ? strncmp(path, directory, strlen(directory)) : fstat(descriptor, &status) || status.st_dev != device)) {
        return 0;
    }
    settings->fault_count++;
    usleep(arc4random_uniform(settings->delay_micros + 1));
    return errno = settings->error_number;
}

#define INTERCEPT(type, name, parameters, arguments, operation, descriptor, path) \
    type name parameters { \
        static type(*next) parameters; \
        next = next ? next : dlsym(RTLD_NEXT, #name); \
        return inject_fault(operation, descriptor, path) ? -1 : next arguments; \
    }

INTERCEPT(ssize_t, write, (int fd, const void *data, size_t size), (fd, data, size), WRITES, fd, NULL)
INTERCEPT(ssize_t, pwrite, (int fd, const void *data, size_t size, off_t offset), (fd, data, size, offset), WRITES, fd, NULL)
INTERCEPT(ssize_t, pwrite64, (int fd, const void *data, size_t size, off64_t offset), (fd, data, size, offset), WRITES, fd, NULL)
INTERCEPT(ssize_t, read, (int fd, void *data, size_t size), (fd, data, size), READS, fd, NULL)
INTERCEPT(ssize_t, pread, (int fd, void *data, size_t size, off_t offset), (fd, data, size, offset), READS, fd, NULL)
INTERCEPT(ssize_t, pread64, (int fd, void *data, size_t size, off64_t offset), (fd, data, size, offset), READS, fd, NULL)
INTERCEPT(int, fsync, (int fd), (fd), SYNCS, fd, NULL)
INTERCEPT(int, fdatasync, (int fd), (fd), SYNCS, fd, NULL)
INTERCEPT(int, rename, (const char *from, const char *to), (from, to), METADATA, -1, from)
INTERCEPT(int, unlink, (const char *path), (path), METADATA, -1, path)
INTERCEPT(int, mkdir, (const char *path, mode_t mode), (path, mode), METADATA, -1, path)
