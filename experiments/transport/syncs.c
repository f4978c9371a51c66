// Times the journal's commit: an unaligned append to files that were written in advance, and a sync.
// gcc -O2 -pthread -o syncs syncs.c && ./syncs FOLDER cached|direct|dsync BYTES WRITERS SECONDS PAUSE_MICROS HISTORY
// Unless HISTORY is 0, each writer has a second thread that appends as much to a growing file, in syncs of that many bytes.
// It writes past the page cache if DIRECT_HISTORY is set.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { BLOCK = 4096, FILE_BYTES = 64 << 20, MOST = 1 << 20 };
static char *folder, *mode, *data;
static long bytes, history_bytes, pause_micros, count;
static double seconds, times[MOST];
static pthread_barrier_t start;
struct writer { int id; volatile long written; volatile int done; double cpu, history_cpu; };

static double now(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static void must(int ok) {
    if (!ok) { perror("syncs"); exit(1); }
}

static void *journal(void *argument) {
    struct writer *w = argument;
    char name[999];
    sprintf(name, "%s/journal-%d", folder, w->id);
    int cached = !strcmp(mode, "cached"), dsync = !strcmp(mode, "dsync");
    int fd = open(name, O_RDWR | O_CREAT, 0600);
    for (long at = lseek(fd, 0, SEEK_END); at < FILE_BYTES; at += 256 << 10) must(pwrite(fd, data, 256 << 10, at) > 0);
    must(!fdatasync(fd));
    if (!cached) fd = open(name, O_RDWR | O_DIRECT | (dsync ? O_DSYNC : 0));
    pthread_barrier_wait(&start);
    double cpu = now(CLOCK_THREAD_CPUTIME_ID), end = now(CLOCK_MONOTONIC) + seconds, began;
    for (long at = 0; (began = now(CLOCK_MONOTONIC)) < end; at += bytes) {
        if (at + bytes + BLOCK > FILE_BYTES) at = 0;
        long from = cached ? at : at & -BLOCK, to = cached ? at + bytes : (at + bytes + BLOCK - 1) & -BLOCK;
        must(pwrite(fd, data, to - from, from) == to - from && (dsync || !fdatasync(fd)));
        double took = now(CLOCK_MONOTONIC) - began;
        times[__sync_fetch_and_add(&count, 1)] = took;
        w->written += bytes;
        if (took * 1e6 < pause_micros) usleep(pause_micros - took * 1e6);
    }
    w->cpu = now(CLOCK_THREAD_CPUTIME_ID) - cpu;
    w->done = 1;
    return 0;
}

static void *history(void *argument) {
    struct writer *w = argument;
    char name[999];
    sprintf(name, "%s/history-%d", folder, w->id);
    int fd = open(name, O_RDWR | O_CREAT | O_TRUNC | (getenv("DIRECT_HISTORY") ? O_DIRECT : 0), 0600);
    for (long at = 0; !w->done;) {
        if (w->written < at + history_bytes) { usleep(1000); continue; }
        must(write(fd, data, history_bytes) > 0 && !fdatasync(fd));
        at += history_bytes;
    }
    w->history_cpu = now(CLOCK_THREAD_CPUTIME_ID) / lseek(fd, 0, SEEK_END);
    unlink(name);
    return 0;
}

static int ascending(const void *a, const void *b) { return (*(double *) a > *(double *) b) - (*(double *) a < *(double *) b); }

int main(int argc, char **argv) {
    must(argc == 8);
    folder = argv[1], mode = argv[2], bytes = atol(argv[3]), seconds = atof(argv[5]), pause_micros = atol(argv[6]);
    int writers = atoi(argv[4]);
    history_bytes = atol(argv[7]);
    data = aligned_alloc(BLOCK, 16 << 20);
    for (int i = 0; i < 4 << 20; i++) ((int *) data)[i] = rand();
    struct writer w[writers];
    pthread_t threads[writers][2];
    pthread_barrier_init(&start, 0, writers);
    for (int i = 0; i < writers; i++) {
        w[i] = (struct writer) {.id = i};
        pthread_create(&threads[i][0], 0, journal, &w[i]);
        if (history_bytes) pthread_create(&threads[i][1], 0, history, &w[i]);
    }
    double cpu = 0;
    for (int i = 0; i < writers; i++) {
        pthread_join(threads[i][0], 0);
        if (history_bytes) pthread_join(threads[i][1], 0);
        cpu += w[i].cpu;
    }
    qsort(times, count, sizeof *times, ascending);
    printf("%-6s %8ld B x%d history %7ld: %5.0f MB/s, p50 %.2f ms, p99 %.2f ms, CPU %.0f us a commit, %.2f ns a byte of history\n", mode, bytes, writers,
           history_bytes, count * bytes / seconds / 1e6, times[count / 2] * 1e3, times[count * 99 / 100] * 1e3, cpu / count * 1e6, w[0].history_cpu * 1e9);
}
