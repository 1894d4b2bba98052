/*
 * Preloaded into the check's own servers, to set their clocks back. The file that CHECK_CLOCK names holds two 64-bit
 * counts of nanoseconds: how far the monotonic clocks are behind, and how far the wall clock is.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL

static int (*true_clock)(clockid_t, struct timespec *);
static volatile int64_t *lags;

__attribute__((constructor)) static void open_lags(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int file = open(getenv("CHECK_CLOCK"), O_RDONLY);
    lags = mmap(NULL, 2 * sizeof *lags, PROT_READ, MAP_SHARED, file, 0);
    if (lags == MAP_FAILED) {
        abort();
    }
    close(file);
}

static int64_t lag(clockid_t clock) {
    switch (clock) {
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_RAW:
    case CLOCK_MONOTONIC_COARSE:
    case CLOCK_BOOTTIME:
        return lags[0];
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
        return lags[1];
    default:
        return 0;
    }
}

static struct timespec plus(struct timespec time, int64_t nanos) {
    int64_t sum = time.tv_sec * SECOND + time.tv_nsec + nanos;
    return (struct timespec){sum / SECOND, sum % SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int64_t behind;
    /* A thread that was frozen between the two readings would otherwise see its clock go backwards. */
    do {
        behind = lag(clock);
        if (true_clock(clock, now) != 0) {
            return -1;
        }
    } while (behind != lag(clock));
    *now = plus(*now, -behind);
    return 0;
}

/* Deadlines go back to the kernel's clocks. Only a wall clock reads over a billion seconds. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    clockid_t clock = deadline->tv_sec > SECOND ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    struct timespec until = plus(*deadline, lag(clock));
    return pthread_cond_clockwait(condition, mutex, clock, &until);
}
