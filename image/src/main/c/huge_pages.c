// Backs the code and the heap with transparent huge pages. A node that wakes up finds none of its pages in the TLB, and a miss
// is slow in a virtual machine. A kernel that lacks the feature ignores the advice. See journal/decisions/huge-code-pages.md.
#include <link.h>
#include <sys/mman.h>

// Since Linux 6.1. The C library's headers may be older.
#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25
#endif

// Unlike MADV_HUGEPAGE alone, this also converts what the page cache already has. All nodes share the result.
static void collapse_file_pages(void *address, size_t size) {
  madvise(address, size, MADV_HUGEPAGE);
  madvise(address, size, MADV_COLLAPSE);
}

// The linker sends the runtime's calls of mmap here. The only file that it maps is the executable, for its initial heap.
void *__wrap_mmap(void *address, size_t size, int protection, int flags, int descriptor, off_t offset) {
  void *mapping = mmap(address, size, protection, flags, descriptor, offset);
  if (mapping == MAP_FAILED) {
    return mapping;
  }
  if (!(flags & MAP_ANONYMOUS)) {
    collapse_file_pages(mapping, size);
  } else if (protection & PROT_WRITE) {
    madvise(mapping, size, MADV_HUGEPAGE);
  }
  return mapping;
}

// Returns 1 to stop after the first object, which is the executable. The linker has aligned its segments to huge pages.
static int collapse_code(struct dl_phdr_info *object, size_t size, void *unused) {
  for (int index = 0; index < object->dlpi_phnum; index++) {
    const ElfW(Phdr) *segment = &object->dlpi_phdr[index];
    if (segment->p_type == PT_LOAD && (segment->p_flags & PF_X)) {
      collapse_file_pages((void *)(object->dlpi_addr + segment->p_vaddr), segment->p_memsz);
    }
  }
  return 1;
}

__attribute__((constructor)) static void collapse_executable(void) { dl_iterate_phdr(collapse_code, NULL); }
