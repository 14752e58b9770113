# One copy of optimized code for 240 nodes

## Problem

With C1 the kickoff took 18 cores, and finished C2 code 14.5, but no form of C2 could be paid for by a start of 30 s (optimized-code.md). Each JVM also has
its own copy of the code, so a node that wakes up runs from DRAM (roofline.md). Compilation ahead of time answers both: it runs once, and all processes map one file.
We had dismissed it, because neither Debian nor conda-forge has a GraalVM for Java 25.

## A builder without a GraalVM

Maven Central has the builder itself (`org.graalvm.nativeimage:svm`), and it runs on an ordinary JDK 25. It lacks four things, which the module `image` supplies.

| Missing | Supplied by |
| --- | --- |
| The launcher `native-image` | The script `compile`, which passes the JVM flags that the launcher would |
| The JDK's static libraries | Linker scripts that name copies of its shared ones, and `jvm.c` in place of HotSpot's `libjvm.so` |
| The runtime's C helpers | `platform.c`: signals, the processor check, and constant locale and zone |
| The tracing agent | `NodeFeature`, written by hand. A node logs any use of reflection or JNI that it lacks, and the acceptance tests fail on that. |

This depends on the builder's internals, so its version is pinned, and CI compiles the image and runs the acceptance tests on it. If the compilation fails, the nodes run as JVMs.
Builder 25.0.4 refuses JDK 25.0.3, so the version is 25.0.2.

A carrier's own node stays a JVM: on cores of its own it can afford C2 and G1. So does a federation of fewer than 40 nodes, and `command` in `cluster.json`, to which scripts add JVM flags.

## Measurements
