#include "server/storage/index/files/parity.h"

#include <bit>

#include "common/base/hash.h"

namespace metalog::tag_index {
namespace {

constexpr uint64_t kGroupPages = kBlockBytes / sizeof(uint32_t);
constexpr uint64_t kStripePages = 128;
constexpr uint64_t kStripes = kGroupPages / kStripePages;
constexpr uint64_t kGroupParityBytes = (1 + kStripes) * kBlockBytes;

// A power of two, so that the last group's stripes are sums of a whole group's.
uint64_t stripes_for(uint64_t pages) { return std::bit_ceil((pages + kStripePages - 1) / kStripePages); }

uint32_t checksum(Bytes page, uint64_t salt, uint64_t number) {
  return static_cast<uint32_t>(hash64(page, salt + number));
}

void xor_page(char* __restrict sum, const char* __restrict page) {
  for (size_t i = 0; i < kBlockBytes; ++i) sum[i] = static_cast<char>(sum[i] ^ page[i]);
}

class Mender {
 public:
  Mender(File& file, uint64_t salt, uint64_t size_bytes)
      : file_(file), salt_(salt), size_bytes_(size_bytes) {}

  // False if it is sound, or stays bad.
  bool mend(uint64_t page) {
    const uint64_t first = page / kGroupPages * kGroupPages;
    const uint64_t end = std::min(first + kGroupPages, size_bytes_ / kBlockBytes);
    const uint64_t checksums_at = (size_bytes_ + page / kGroupPages * kGroupParityBytes) / kBlockBytes;
    if (!read(checksums_at, other_)) return false;
    const auto wanted = load<uint32_t>(other_.memory().data() + (page - first) * sizeof(uint32_t));
    const auto content = [&] { return Bytes(sum_.memory().data(), kBlockBytes); };
    if (read(page, sum_) && checksum(content(), salt_, page) == wanted) return false;

    const uint64_t stripes = stripes_for(end - first);
    if (!read(checksums_at + 1 + page % stripes, sum_)) return false;
    for (uint64_t other = first + page % stripes; other < end; other += stripes) {
      if (other == page) continue;
      if (!read(other, other_)) return false;
      xor_page(sum_.memory().data(), other_.memory().data());
    }
    return checksum(content(), salt_, page) == wanted && file_.write(page * kBlockBytes, content()) &&
           file_.sync();
  }

 private:
  bool read(uint64_t page, Mirror& into) { return into.read(file_, {page * kBlockBytes, kBlockBytes}).ok(); }

  File& file_;
  const uint64_t salt_;
  const uint64_t size_bytes_;
  Mirror sum_;
  Mirror other_;
};

}  // namespace

void ParityWriter::add(Bytes pages) {
  for (; !pages.empty(); pages.remove_prefix(kBlockBytes), ++pages_) {
    if (pages_ % kGroupPages == 0) out_.resize(out_.size() + kGroupParityBytes);
    char* const group = &out_[out_.size() - kGroupParityBytes];
    store(group + pages_ % kGroupPages * sizeof(uint32_t),
          checksum(pages.substr(0, kBlockBytes), salt_, pages_));
    xor_page(group + (1 + pages_ % kStripes) * kBlockBytes, pages.data());
  }
}

std::string ParityWriter::finish() {
  CHECK(pages_ > 0);
  const uint64_t stripes = stripes_for((pages_ - 1) % kGroupPages + 1);
  char* const parity = &out_[out_.size() - kStripes * kBlockBytes];
  for (uint64_t stripe = stripes; stripe < kStripes; ++stripe)
    xor_page(parity + stripe % stripes * kBlockBytes, parity + stripe * kBlockBytes);
  out_.resize(out_.size() - (kStripes - stripes) * kBlockBytes);
  return std::move(out_);
}

size_t mend_pages(File& file, uint64_t salt, uint64_t size_bytes, Region region) {
  Mender mender(file, salt, size_bytes);
  size_t mended = 0;
  for (uint64_t page = region.offset / kBlockBytes; page * kBlockBytes < std::min(region.end(), size_bytes);
       ++page)
    mended += mender.mend(page) ? 1 : 0;
  return mended;
}

}  // namespace metalog::tag_index
