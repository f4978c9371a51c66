// hog PERCENT BURST_MICROS SECONDS: takes that share of each allowed core, in random bursts that no ordinary thread can interrupt.
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double share, burst, end;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static void *take(void *argument) {
    long core = (long) argument;
    unsigned short seed[3] = {1, core, core * 77};
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(core, &one);
    struct sched_param priority = {1};
    if (sched_setaffinity(0, sizeof one, &one) || sched_setscheduler(0, SCHED_FIFO, &priority)) {
        perror("hog");
        exit(1);
    }
    while (now() < end) {
        usleep(-log(1 - erand48(seed)) * burst * (1 - share) / share);
        for (double until = now() - log(1 - erand48(seed)) * burst; now() < until;) {}
    }
    return 0;
}

int main(int count, char **words) {
    share = atof(words[1]) / 100, burst = atof(words[2]), end = now() + atof(words[3]) * 1e6;
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    pthread_t thread;
    for (long core = 0; core < CPU_SETSIZE; core++) {
        if (CPU_ISSET(core, &allowed)) pthread_create(&thread, 0, take, (void *) core);
    }
    pthread_join(thread, 0);
}
