// What a round of commits costs when its blocks go to different files. Three processes stand for three nodes.
//
//   cc -O2 -pthread -o placements placements.c
//   ./placements FOLDER twice|shared|direct KB_A_SHARD TICK_MS SECONDS [SHARDS]
//
// twice:  a reused journal, and then each shard's growing file, synced after each MiB in the background
// shared: one growing file for all shards, which is both the journal and the history
// direct: each shard's growing file, all synced at once, and then a small record in a reused journal
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { MIB = 1 << 20, JOURNAL = 64 * MIB, MOST_SHARDS = 64 };
static char *folder, *data;
static int node, twice, direct;
static long block;
static sem_t go[MOST_SHARDS], done;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

static int create(long number) {
    char name[512];
    snprintf(name, sizeof name, "%s/%d.%ld", folder, node, number);
    return open(name, O_CREAT | O_TRUNC | O_WRONLY, 0600);
}

static void save(int file, long bytes, long at) {
    if (pwrite(file, data, bytes, at) != bytes || fdatasync(file)) {
        perror("save");
        exit(1);
    }
}

static void *shard(void *number) {
    int file = create((long) number);
    for (long at = 0, held = 0;; sem_post(&done)) {
        sem_wait(&go[(long) number]);
        held += block;
        if (direct || held >= MIB) {
            save(file, held, at);
            at += held;
            held = 0;
        }
    }
}

static int rising(const void *a, const void *b) {
    return (*(double *) a > *(double *) b) - (*(double *) a < *(double *) b);
}

int main(int count, char **args) {
    folder = args[1];
    twice = !strcmp(args[2], "twice");
    direct = !strcmp(args[2], "direct");
    block = atol(args[3]) * 1000;
    double tick = atof(args[4]), seconds = atof(args[5]);
    int shards = count > 6 ? atoi(args[6]) : 12;
    while (node < 2 && !fork()) node++;
    data = memset(malloc(JOURNAL), 7, JOURNAL);
    int journal = create(MOST_SHARDS);
    if (twice || direct) save(journal, JOURNAL, 0);
    for (long i = 0; i < shards && (twice || direct); i++) {
        pthread_t thread;
        pthread_create(&thread, NULL, shard, (void *) i);
    }
    static double took[1 << 20];
    int rounds = 0;
    struct rusage before, after;
    getrusage(RUSAGE_SELF, &before);
    double start = now();
    for (long at = 0; now() - start < seconds * 1e3; rounds++) {
        double wait = start + rounds * tick - now();
        if (wait > 0) usleep(wait * 1e3);
        for (int i = 0; i < shards && twice && rounds >= 16; i++) sem_wait(&done); // History may lag only so far.
        double began = now();
        for (int i = 0; i < shards && (twice || direct); i++) sem_post(&go[i]);
        for (int i = 0; i < shards && direct; i++) sem_wait(&done);
        long bytes = direct ? 1000 : shards * block;
        if ((twice || direct) && at + bytes > JOURNAL) at = 0;
        save(journal, bytes, at);
        at += bytes;
        took[rounds] = now() - began;
    }
    double elapsed = now() - start;
    getrusage(RUSAGE_SELF, &after);
    qsort(took, rounds, sizeof *took, rising);
    if (node == 0) {
        double cpu = (after.ru_stime.tv_sec - before.ru_stime.tv_sec) * 1e3
                + (after.ru_stime.tv_usec - before.ru_stime.tv_usec) / 1e3;
        printf("%-6s %4ld KB, tick %2.0f: %4.0f MB/s a node, p50 %5.1f ms, p99 %5.1f ms, %.2f ms of CPU a round\n", args[2],
               block / 1000, tick, rounds * shards * block / elapsed / 1e3, took[rounds / 2], took[rounds * 99 / 100],
               cpu / rounds);
    }
    wait(NULL);
}
