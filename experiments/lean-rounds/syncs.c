// Threads commit so many bytes every 10 ms, all at once, to files that were written in advance.
// Even rounds go through the page cache, as the journal does, and odd ones use direct I/O.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MOST_THREADS = 64, ROUNDS = 600, FILE_BYTES = 1 << 22, STEP = 1 << 18, PAGE = 4096, HEAD = 9 };

static int bytes;
static long start;
static double micros[2][MOST_THREADS * ROUNDS / 2], cpu_micros[2][MOST_THREADS];

static long now(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1000000000L + t.tv_nsec;
}

static int prepare(long id, int direct, char *buffer) {
    char name[64];
    sprintf(name, "syncs-%ld-%d", id, direct);
    int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600);
    for (long at = 0; at < FILE_BYTES; at += STEP) pwrite(file, buffer, STEP, at);
    fsync(file);
    close(file);
    file = open(name, O_RDWR | (direct ? O_DIRECT : 0));
    if (direct) posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    unlink(name);
    return file;
}

static void *commit(void *argument) {
    long id = (long) argument, ends[2] = {0, 0};
    char *buffer = memset(aligned_alloc(PAGE, FILE_BYTES), 1, FILE_BYTES);
    int files[2] = {prepare(id, 0, buffer), prepare(id, 1, buffer)};
    for (int round = 0; round < ROUNDS; round++) {
        long due = start + round * 10000000L;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec) {due / 1000000000, due % 1000000000}, 0);
        int direct = round & 1;
        long at = ends[direct] + bytes + 2 * PAGE > FILE_BYTES ? 0 : ends[direct];
        long began = now(CLOCK_MONOTONIC), used = now(CLOCK_THREAD_CPUTIME_ID);
        if (direct) {
            pwrite(files[1], buffer, ((at + bytes + PAGE - 1) & -PAGE) - (at & -PAGE), at & -PAGE);
        } else {
            pwrite(files[0], buffer, bytes - HEAD, at + HEAD);
            pwrite(files[0], buffer, HEAD, at);
        }
        fdatasync(files[direct]);
        ends[direct] = at + bytes;
        micros[direct][id * ROUNDS / 2 + round / 2] = (now(CLOCK_MONOTONIC) - began) / 1e3;
        cpu_micros[direct][id] += (now(CLOCK_THREAD_CPUTIME_ID) - used) / 1e3;
    }
    return 0;
}

static int compare(const void *a, const void *b) {
    return (*(double *) a > *(double *) b) - (*(double *) a < *(double *) b);
}

int main(int count, char **words) {
    int threads = count == 3 ? atoi(words[1]) : 0;
    if (threads < 1 || threads > MOST_THREADS) return fputs("Usage: syncs THREADS BYTES\n", stderr), 2;
    bytes = atoi(words[2]);
    start = now(CLOCK_MONOTONIC) + 1500000000L;
    pthread_t all[MOST_THREADS];
    for (long id = 0; id < threads; id++) pthread_create(all + id, 0, commit, (void *) id);
    for (int id = 0; id < threads; id++) pthread_join(all[id], 0);
    for (int direct = 0, n = threads * ROUNDS / 2; direct < 2; direct++) {
        double *sorted = micros[direct], cpu = 0;
        qsort(sorted, n, sizeof *sorted, compare);
        for (int id = 0; id < threads; id++) cpu += cpu_micros[direct][id];
        printf("%s: p50 %.0f, p90 %.0f, p99 %.0f, CPU %.0f microseconds\n", direct ? "direct" : "page cache",
               sorted[n / 2], sorted[n * 9 / 10], sorted[n * 99 / 100], cpu / n);
    }
}
