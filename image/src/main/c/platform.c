// The C functions that GraalVM's runtime declares. Its Maven artifacts do not implement them.
#include <errno.h>
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "svm_locale.h"

char **getEnviron(void) { return environ; }
int getThreadId(void) { return gettid(); }

// The runtime cannot call variadic functions.
int openSII(const char *path, int flags, int mode) { return open(path, flags, mode); }
int fprintfSD(FILE *stream, const char *format, char *text, int number) { return fprintf(stream, format, text, number); }
void *mremapP(void *address, size_t size, size_t new_size, int flags, void *new_address) {
  return mremap(address, size, new_size, flags, new_address);
}

// A node names the zone of every time and formats nothing by locale, so both defaults are constant.
char *SVM_FindJavaTZmd(const char *mappings, int length) { return strdup("UTC"); }
int svm_initialize_locale(void) { return SVM_LOCALE_INITIALIZATION_SUCCEEDED; }
svm_locale_props_t *svm_get_locale(void) {
  static svm_locale_props_t locale = {.display_language = "en", .format_language = "en"};
  return &locale;
}

// The image is compiled for x86-64-v3. With no further feature reported, its code uses none.
void determineCPUFeatures(void *features) {}
int checkCPUFeatures(const char *mask) { return !__builtin_cpu_supports("x86-64-v3"); }
int checkCPUFeaturesOrExit(const char *mask, const char *message) {
  if (checkCPUFeatures(mask)) {
    fputs(message, stderr);
    exit(EXIT_FAILURE);
  }
  return 0;
}

// A signal handler cannot run Java code. It counts the signal and wakes the runtime's dispatcher thread.
static sem_t signal_semaphore;
static atomic_int pending_counts[NSIG];

static void count_signal(int number) {
  int saved_errno = errno;
  pending_counts[number]++;
  sem_post(&signal_semaphore);
  errno = saved_errno;
}

sighandler_t cSunMiscSignal_signalHandlerFunctionPointer(void) { return count_signal; }
bool cSunMiscSignal_signalRangeCheck(int number) { return number > 0 && number < NSIG; }
int cSunMiscSignal_open(void) { return sem_init(&signal_semaphore, 0, 0); }
int cSunMiscSignal_close(void) { return sem_destroy(&signal_semaphore); }
int cSunMiscSignal_signalSemaphore(void) { return sem_post(&signal_semaphore); }
int cSunMiscSignal_awaitSemaphore(void) { return sem_wait(&signal_semaphore) == 0 || errno == EINTR ? 0 : -1; }

// Only the dispatcher thread decrements a count. Returns -1 if no signal is pending.
int cSunMiscSignal_checkPendingSignal(void) {
  for (int number = 1; number < NSIG; number++) {
    if (pending_counts[number] > 0) {
      pending_counts[number]--;
      return number;
    }
  }
  return -1;
}
