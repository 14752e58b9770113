# Huge pages for the image's code

## Problem

At a kickoff a setup costs about 1.4 ms of the leaders' time in user mode, four times what it costs with warm caches, and the profile is flat. But it is flat in a telling way. Stubs of a few instructions, such as
libc's `recv` or BoringSSL's `BIO_get_data`, each had about as many samples as a whole handler: about 0.45 µs a wake-up. That is several memory accesses, so it suggested a page walk for each distinct page.
The image has 200 MB of code, and each of 240 processes has page tables of its own.

## A microbenchmark

60 processes wake every 1 to 5 ms and follow 300 pointers in shared memory, on a saturated virtual machine with Intel cores. Medians of two runs:

| Layout | ns for each pointer |
| --- | --- |
| Spread over 128 MiB of small pages | 73, 83 |
| Within 2 MiB of small pages | 28, 25 |
| Within 256 KiB | 18, 13 |
| **Spread over 128 MiB of huge pages** | 11, 12 |

## Options

The preset `medium` as native images, at 300 or 400 setups/s with a fixed entry delay of 5 ms. The variants of one table ran at the same time on that saturated machine. Cells are µs of CPU per setup in three bursts.

| Variant | Bursts | PSS of 36 nodes, MiB |
| --- | --- | --- |
| Unchanged | 3,167; 2,800; 3,052 | 2,047 |
| **The code's file mapped with huge pages** | 2,770; 2,505; 2,747 | 2,010 |
| And a private copy of the first 36 MiB of the initial heap in huge pages | 2,662; 2,409; 2,695 | 3,022 |

An earlier pair without and with the code's huge pages had 2,819; 2,534; 2,443 against 2,560; 2,267; 2,170. **So the code gains 9 to 13%.** The private heap gains 3% more for 28 MiB a node, and was not taken.

Instead the initial heap is aligned in the file, so that its read-only parts share huge pages too. With `RelativeCodePointers` the virtual tables need no relocation, and are among those parts.
That build, which also had the origin's shared entry, needed 3,210; 2,928; 3,161 against 3,791; 3,560; 3,713, and 1,831 MiB against 2,052. Its steps were not separated.

[An earlier trial](native-image.md) of `MADV_COLLAPSE` found no gain. The kernel maps a file with huge pages only where address and offset agree modulo 2 MiB, and the executable was aligned to 64 KiB, so that trial
may never have had any. `FilePmdMapped` in `/proc/PID/smaps_rollup` shows it: 0 before, and 240 to 250 MiB now.

The shared libraries, with 10% of the samples, keep small pages. Their code is smaller than one huge page.
