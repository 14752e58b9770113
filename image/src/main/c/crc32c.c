// CRC-32C with the processor's instruction, for Crc32cSubstitution.
#include <nmmintrin.h>
#include <stdint.h>
#include <string.h>

__attribute__((target("sse4.2"))) uint32_t update_crc32c(uint32_t checksum, const uint8_t *bytes, int length) {
  for (; length >= 8; bytes += 8, length -= 8) {
    uint64_t word;
    memcpy(&word, bytes, sizeof word);
    checksum = _mm_crc32_u64(checksum, word);
  }
  for (; length > 0; bytes++, length--) {
    checksum = _mm_crc32_u8(checksum, *bytes);
  }
  return checksum;
}
