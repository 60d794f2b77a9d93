#include "bench/load/contents.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace metalog::bench {
namespace {

using Words = uint64_t __attribute__((vector_size(64)));

// The numbers that `Random(seed)` gives, eight at a time.
#if defined(__x86_64__) && !defined(__clang__)
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]]
#endif
void fill_with_random(char* out, uint64_t seed, size_t size) {
  constexpr uint64_t kStep = 0x9e3779b97f4a7c15;
  Words state = Words{1, 2, 3, 4, 5, 6, 7, 8} * kStep + seed;
  for (size_t done = 0; done < size; done += sizeof state, state += 8 * kStep) {
    Words words = (state ^ (state >> 30)) * 0xbf58476d1ce4e5b9;
    words = (words ^ (words >> 27)) * 0x94d049bb133111eb;
    words ^= words >> 31;
    std::memcpy(out + done, &words, sizeof words);
  }
}

}  // namespace

Name::Name(Bytes prefix, uint64_t number) {
  CHECK(prefix.size() <= kMaxPrefixBytes);
  char* digits = bytes_.data() + prefix.copy(bytes_.data(), prefix.size());
  size_ = static_cast<uint8_t>(std::to_chars(digits, digits + 16, number, 16).ptr - bytes_.data());
}

uint64_t seed_of(Bytes tag, Bytes id) { return hash64(id, hash64(tag)); }

Bytes make_data(Buffer& out, uint64_t seed, size_t size) {
  out.clear();
  fill_with_random(out.extend(size + sizeof(Words)), seed + size, size);
  out.shrink_to(size);
  return out.view();
}

bool is_data_of(uint64_t seed, Bytes data, Buffer& scratch) {
  return data == make_data(scratch, seed, std::max(data.size(), kLeastDataBytes));
}

Zipf::Zipf(size_t count) {
  cumulative_.reserve(count);
  double sum = 0;
  for (size_t rank = 1; rank <= count; ++rank) cumulative_.push_back(sum += std::pow(rank, -0.99));
}

size_t Zipf::draw(Random& random) const {
  const double point = random.fraction() * cumulative_.back();
  return std::lower_bound(cumulative_.begin(), cumulative_.end() - 1, point) - cumulative_.begin();
}

}  // namespace metalog::bench
