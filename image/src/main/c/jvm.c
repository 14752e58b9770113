// Lets the image use the JDK's shared libraries, where GraalVM links static ones that other JDKs do not ship.
// These are the functions of HotSpot's libjvm.so that they call in a node.
#include <dlfcn.h>
#include <jni.h>
#include <sched.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static const jlong NANOS_PER_SECOND = 1000000000;

// Called once by the runtime, before any other function.
void initialize(void) {}

jboolean JVM_IsStaticallyLinked(void) { return JNI_FALSE; }
char *JVM_NativePath(char *path) { return path; }
void *JVM_FindLibraryEntry(void *library, const char *name) { return dlsym(library, name); }
void JVM_BeforeHalt(void) {}
void JVM_Halt(jint exit_code) { _exit(exit_code); }

int jio_vfprintf(FILE *stream, const char *format, va_list arguments) { return vfprintf(stream, format, arguments); }

// Unlike vsnprintf, it returns -1 if the text was truncated.
int jio_vsnprintf(char *buffer, size_t size, const char *format, va_list arguments) {
  int length = vsnprintf(buffer, size, format, arguments);
  return (size_t)length < size ? length : -1;
}

jint JVM_ActiveProcessorCount(void) {
  cpu_set_t processors;
  return sched_getaffinity(0, sizeof processors, &processors) == 0 ? CPU_COUNT(&processors) : 1;
}

jlong JVM_NanoTime(JNIEnv *env, jclass type) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * NANOS_PER_SECOND + now.tv_nsec;
}

// Returns the wall clock's nanoseconds since offset_s, or -1 if that is 2^32 s or more away.
jlong Java_jdk_internal_misc_VM_getNanoTimeAdjustment(JNIEnv *env, jclass type, jlong offset_s) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  jlong elapsed_s = now.tv_sec - offset_s;
  return labs(elapsed_s) >= 1L << 32 ? -1 : elapsed_s * NANOS_PER_SECOND + now.tv_nsec;
}

// The runtime calls JNI_OnLoad_NAME, as for a static library. A shared one has JNI_OnLoad, or needs no initialization.
static jint initialize_library(const char *file_name, JavaVM *vm) {
  jint (*on_load)(JavaVM *, void *) = dlsym(dlopen(file_name, RTLD_NOW), "JNI_OnLoad");
  return on_load(vm, NULL) < 0 ? JNI_ERR : JNI_VERSION_1_8;
}

jint JNI_OnLoad_net(JavaVM *vm, void *reserved) { return initialize_library("libnet.so", vm); }
jint JNI_OnLoad_nio(JavaVM *vm, void *reserved) { return initialize_library("libnio.so", vm); }
jint JNI_OnLoad_java(JavaVM *vm, void *reserved) { return JNI_VERSION_1_8; }
jint JNI_OnLoad_zip(JavaVM *vm, void *reserved) { return JNI_VERSION_1_8; }
jint JNI_OnLoad_extnet(JavaVM *vm, void *reserved) { return JNI_VERSION_1_8; }
