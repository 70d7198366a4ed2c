// A preloaded library that makes a mount see another kernel. Each variable is optional:
//
// HIDDEN_SYMBOLS  Renames the functions in /proc/TID/stack that contain one of these words, or all for `*`.
// HIDDEN_FILES    Refuses to open these files of /proc/TID.
// MAX_PAGES       Lowers the pages per request in the reply to INIT, as `fs.fuse.max_pages_limit` does.
// IGNORED_INVALIDATION_COUNT  This many invalidations of pages succeed without an effect, before each other one.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#include <linux/fuse.h>

static const char FRAME_PREFIX[] = "[<0>] ";

// Returns whether `text` contains one of the space-separated words of the environment's `variable`.
static bool contains_word(const char *text, size_t length, const char *variable) {
    for (const char *word = getenv(variable); word && *word; word += strspn(word, " ")) {
        size_t word_length = strcspn(word, " ");
        if (*word == '*' || memmem(text, length, word, word_length))
            return true;
        word += word_length;
    }
    return false;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    ssize_t byte_count = syscall(SYS_pread64, descriptor, buffer, length, offset);
    size_t prefix_length = strlen(FRAME_PREFIX);
    char *position = buffer, *end = position + (byte_count > 0 ? byte_count : 0);
    while ((position = memmem(position, end - position, FRAME_PREFIX, prefix_length))) {
        char *name = position + prefix_length;
        position = memchr(name, '+', end - name) ?: end;
        if (contains_word(name, position - name, "HIDDEN_SYMBOLS"))
            memset(name, 'x', position - name);
    }
    return byte_count;
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    char name[32];
    if (sscanf(path, "/proc/%*u/%31s", name) == 1 && contains_word(name, strlen(name), "HIDDEN_FILES")) {
        errno = EACCES;
        return -1;
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

ssize_t writev(int descriptor, const struct iovec *parts, int part_count) {
    static bool is_initialized;
    const char *page_count = getenv("MAX_PAGES");
    if (page_count && !is_initialized && part_count == 2 && parts[0].iov_len == sizeof(struct fuse_out_header) &&
        parts[1].iov_len == sizeof(struct fuse_init_out)) {
        ((struct fuse_init_out *)parts[1].iov_base)->max_pages = atoi(page_count);
        is_initialized = true;
    }
    static _Atomic unsigned invalidation_count;
    const char *ignored_count = getenv("IGNORED_INVALIDATION_COUNT");
    if (ignored_count && part_count == 2 && parts[0].iov_len == sizeof(struct fuse_out_header)) {
        const struct fuse_out_header *header = parts[0].iov_base;
        if (header->unique == 0 && header->error == FUSE_NOTIFY_INVAL_INODE &&
            ((struct fuse_notify_inval_inode_out *)parts[1].iov_base)->off >= 0 &&
            ++invalidation_count % (atoi(ignored_count) + 1) != 0)
            return header->len;
    }
    return syscall(SYS_writev, descriptor, parts, part_count);
}
