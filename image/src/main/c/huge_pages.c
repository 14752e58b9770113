// Backs the heap with transparent huge pages, as a JVM's flag does. The linker sends the runtime's calls of mmap here.
#include <sys/mman.h>

void *__wrap_mmap(void *address, size_t size, int protection, int flags, int descriptor, off_t offset) {
  void *mapping = mmap(address, size, protection, flags, descriptor, offset);
  if (mapping != MAP_FAILED && (flags & MAP_ANONYMOUS) && (protection & PROT_WRITE)) {
    madvise(mapping, size, MADV_HUGEPAGE);
  }
  return mapping;
}
