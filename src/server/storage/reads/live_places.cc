#include "server/storage/reads/live_places.h"

#include <algorithm>
#include <array>

#include "common/actor/small_file.h"
#include "common/base/hash.h"
#include "server/storage/index/upkeep/job.h"

namespace metalog::storage {
namespace {

constexpr const char* kFile = "live-places";
constexpr Duration kWriteInterval = 500ms;
constexpr size_t kUsualRecordBytes = 256;
constexpr size_t kPagePlaces = 254;

struct Page {
  uint64_t expected_checksum(ClusterId cluster) const {
    return hash64(bytes().substr(sizeof(checksum)), static_cast<uint64_t>(cluster));
  }
  Bytes bytes() const { return {reinterpret_cast<const char*>(this), sizeof(Page)}; }

  uint64_t checksum = 0;
  uint64_t number = 0;
  uint64_t count = 0;
  std::array<LivePlace, kPagePlaces> places{};
  uint64_t padding = 0;
};
static_assert(sizeof(Page) == kBlockBytes);

struct Found {
  uint64_t next_page = 0;
  std::vector<LivePlace> places;
};

Found read_newest(Disk& disk, ClusterId cluster, size_t memory_bytes) {
  const Result<std::string> file = read_whole_file(disk, kFile);
  std::vector<std::pair<uint64_t, size_t>> sound;  // Their numbers and offsets.
  for (size_t at = 0; file && at + sizeof(Page) <= file->size(); at += sizeof(Page)) {
    const auto page = load<Page>(file->data() + at);
    if (page.checksum == page.expected_checksum(cluster) && page.count <= kPagePlaces)
      sound.emplace_back(page.number, at);
  }
  std::ranges::sort(sound, std::greater());
  Found found{sound.empty() ? 0 : sound.front().first + 1};
  for (size_t size_bytes = 0; const auto& [number, at] : sound) {
    auto page = load<Page>(file->data() + at);
    while (page.count > 0 && (size_bytes += page.places[--page.count].size_bytes) <= memory_bytes)
      found.places.push_back(page.places[page.count]);
  }
  std::ranges::stable_sort(found.places, {}, &LivePlace::position);
  return found;
}

void write_pages(Disk& disk, ClusterId cluster, size_t pages, uint64_t number,
                 std::span<const LivePlace> places) {
  const auto file = disk.open(kFile, {.create = true});
  for (; file && !places.empty(); ++number) {
    Page page{.number = number, .count = std::min(places.size(), kPagePlaces)};
    std::ranges::copy(places.first(page.count), page.places.begin());
    page.checksum = page.expected_checksum(cluster);
    if (!(*file)->write(number % pages * sizeof(Page), page.bytes())) return;
    places = places.subspan(page.count);
  }
}

}  // namespace

LivePlaces::LivePlaces(Env& env, size_t memory_bytes)
    : env_(env), memory_bytes_(memory_bytes), pages_(memory_bytes / kUsualRecordBytes / kPagePlaces + 2) {}

void LivePlaces::add(const LivePlace& place) {
  if (unwritten_.size() == pages_ * kPagePlaces) return;
  unwritten_.push_back(place);
  has_news_ = true;
}

std::vector<LivePlace> LivePlaces::poll() {
  if (stage_ == Stage::kUnread) start_reading();
  if (stage_ == Stage::kIdle && has_news_ && env_.now >= write_at_) start_writing();
  return std::exchange(found_, {});
}

void LivePlaces::start_reading() {
  stage_ = Stage::kBusy;
  tag_index::start_job(
      env_.disk(),
      [&disk = env_.disk(), cluster = env_.cluster, bytes = memory_bytes_] {
        return read_newest(disk, cluster, bytes);
      },
      [this](Found found) {
        stage_ = Stage::kIdle;
        next_page_ = found.next_page;
        found_ = std::move(found.places);
      });
}

// The last page is written again until it is full.
void LivePlaces::start_writing() {
  stage_ = Stage::kBusy;
  has_news_ = false;
  write_at_ = env_.now + kWriteInterval;
  const uint64_t first = std::exchange(next_page_, next_page_ + unwritten_.size() / kPagePlaces);
  const auto rest = std::span(unwritten_).last(unwritten_.size() % kPagePlaces);
  env_.disk().start_job(
      [&disk = env_.disk(), cluster = env_.cluster, pages = pages_, first,
       places = std::exchange(unwritten_, std::vector(rest.begin(), rest.end()))] {
        write_pages(disk, cluster, pages, first, places);
      },
      [this] { stage_ = Stage::kIdle; });
}

}  // namespace metalog::storage
