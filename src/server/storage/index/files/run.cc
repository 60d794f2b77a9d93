// A run's file is:
//
//   header | section ... | directory | zeros up to a whole page | parity | anything, if the file was reused
//   section = block ... | summary
//
// Each block, each summary and the directory end with a checksum, seeded with the salt plus their offset.
// Version 1 has no parity.
#include "server/storage/index/files/run.h"

#include <cerrno>

#include "common/base/text.h"
#include "common/wire/codec.h"
#include "server/storage/index/files/block.h"
#include "server/storage/index/files/parity.h"

namespace metalog::tag_index {
namespace {

constexpr uint32_t kRunMagic = 0x52494c4d;  // "MLIR"

struct StoredSummary {
  std::vector<Signpost> signposts;
  Bytes tags;
  Bytes ids;
};

template <class T>
std::optional<T> decode_sealed(Bytes sealed, uint64_t seed) {
  const std::optional<Bytes> content = unseal(sealed, seed);
  return content ? decode<T>(*content) : std::nullopt;
}

template <class T>
Result<T> read_sealed(const Run& run, Region region, uint64_t seed) {
  Mirror mirror;
  std::optional<T> value;
  const Status status = run.read(region, mirror, [&] {
    value = decode_sealed<T>(mirror.at(region), seed);
    return value ? Status() : run.damaged(region);
  });
  if (!status) return status.failure();
  return std::move(*value);
}

Status check_header(const Run& run, ClusterId cluster) {
  FileFormat expected = run_format(cluster);
  const Region region{0, encoded_size(expected) + kChecksumBytes};
  const auto format = read_sealed<FileFormat>(run, region, 0);
  if (!format) return format.failure();
  if (format->magic != expected.magic) return run.damaged(region);
  expected.version = std::clamp(format->version, kOldestFormatVersion, kFormatVersion);
  return check_format(*format, expected, run_name(run.info.number));
}

bool lies_before(const PartInfo& part, uint64_t end) {
  return !part.sections.empty() && std::ranges::all_of(part.sections, [&](const SectionInfo& section) {
    return section.blocks.offset < end && section.blocks.size_bytes < end &&
           section.blocks.end() + section.summary_bytes <= end;
  });
}

}  // namespace

size_t Summary::memory_bytes() const {
  return sizeof(Section) + tags.bytes().size() + ids.bytes().size() + signposts.size() * sizeof(Signpost) +
         stored_tags.memory_bytes();
}

void Summary::leave_on_disk(uint64_t offset) {
  stored_tags = StoredFilter(tags, offset + encoded_size(signposts) + encoded_size(Bytes()));
  tags = {};
  signposts = std::vector<Signpost>();
}

Region Section::block(const std::vector<Signpost>& signposts, size_t index) const {
  const uint32_t begin = index == 0 ? 0 : signposts[index - 1].end_bytes;
  return {info.blocks.offset + begin, signposts[index].end_bytes - begin};
}

size_t Part::sections_upto(const Place& place) const {
  // A search without branches: which way it goes can't be predicted.
  size_t at = 0;
  for (size_t count = starts.size(); count > 1; count -= count / 2) {
    at += starts[at + count / 2] < place.tag.high ? count / 2 : 0;
  }
  at += starts[at] < place.tag.high ? 1 : 0;
  if (at == starts.size() || starts[at] != place.tag.high) return at;
  const auto first = [](const Section& section) { return section.info.first; };
  return std::ranges::upper_bound(sections, place, {}, first) - sections.begin();
}

Section* Part::section_with(const TagKey& tag) {
  const size_t count = sections_upto(Place::end_of(tag));
  return count == 0 ? nullptr : &sections[count - 1];
}

Result<std::shared_ptr<Run>> Run::open(Disk& disk, ClusterId cluster, const RunInfo& info) {
  auto run = std::make_shared<Run>();
  run->info = info;
  auto file = disk.open(run_name(info.number), {.direct = true});
  if (!file) return file.failure();
  run->file = *file;
  const auto size = run->file->size();
  if (!size) return size.failure();
  if (*size < kBlockBytes) return run->damaged({});
  if (Status status = check_header(*run, cluster); !status) return status.failure();
  if (*size < run->size_bytes() || info.directory.size_bytes > *size) return run->damaged(info.directory);

  const auto parts = read_sealed<std::vector<PartInfo>>(*run, info.directory, run->seed(info.directory));
  if (!parts) return parts.failure();
  for (const PartInfo& part : *parts) {
    if (!lies_before(part, info.directory.offset)) return run->damaged(info.directory);
    run->add_part(part);
  }
  return run;
}

void Run::add_part(const PartInfo& part) {
  Part& added = parts.emplace_back(Part{this, part.space, false, part.stats});
  added.sections.reserve(part.sections.size());
  for (const SectionInfo& section : part.sections) {
    added.starts.push_back(section.first.tag.high);
    added.sections.push_back({.info = section});
  }
  postings += part.stats.postings;
  markers += part.stats.markers;
}

void Run::limit_summaries(size_t table_postings) {
  if (markers < most_summarized_markers(table_postings)) return;
  for (Part& part : parts) {
    if (part.summaries_on_disk || !are_mostly_markers(part.stats.markers, part.stats.postings)) continue;
    part.summaries_on_disk = true;
    for (Section& section : part.sections) {
      if (!section.loaded()) continue;
      summary_bytes -= section.summary.memory_bytes();
      install_summary(part, section, std::exchange(section.summary, {}));
    }
  }
}

Failure Run::damaged(Region region) const {
  return {text(run_name(info.number), " is damaged at byte ", region.offset), EBADMSG};
}

Status Run::check(Region sealed, const Mirror& mirror) const {
  if (!unseal(mirror.at(sealed), seed(sealed))) return damaged(sealed);
  return {};
}

Result<Summary> Run::parse_summary(const Section& section, const Mirror& mirror) const {
  const Region region = section.summary_region();
  auto stored = decode_sealed<StoredSummary>(mirror.at(region), seed(region));
  if (!stored || stored->signposts.empty() ||
      stored->signposts.back().end_bytes != section.info.blocks.size_bytes ||
      !std::ranges::is_sorted(stored->signposts, {}, &Signpost::end_bytes)) {
    return damaged(region);
  }
  stored->signposts.shrink_to_fit();
  return Summary{Filter(stored->tags), Filter(stored->ids), std::move(stored->signposts)};
}

Status Run::read(Region region, Mirror& mirror, const std::function<Status()>& verify) const {
  const auto attempt = [&] {
    const Status status = mirror.read(*file, region);
    return status ? verify() : status;
  };
  if (attempt()) return {};
  mend(region);
  return attempt();  // Another job may have mended it.
}

Result<Summary> Run::read_summary(const Section& section, Mirror& mirror) const {
  Result<Summary> summary = Summary();
  const Status status = read(section.summary_region(), mirror, [&] {
    summary = parse_summary(section, mirror);
    return summary ? Status() : summary.failure();
  });
  if (!status) return status.failure();
  return summary;
}

Result<Summary> Run::read_section(const Section& section, Mirror& mirror) const {
  const uint64_t offset = section.info.blocks.offset;
  Result<Summary> summary = Summary();
  const Status status = read({offset, section.summary_region().end() - offset}, mirror, [&]() -> Status {
    summary = parse_summary(section, mirror);
    if (!summary) return summary.failure();
    for (size_t index = 0; index < summary->signposts.size(); ++index) {
      if (Status checked = check(section.block(summary->signposts, index), mirror); !checked) return checked;
    }
    return {};
  });
  if (!status) return status.failure();
  return summary;
}

void Run::mend(Region region) const { mended_pages += mend_pages(*file, info.salt, size_bytes(), region); }

std::vector<Part*> parts_of(const Runs& runs, Space space) {
  std::vector<Part*> parts;
  for (const auto& run : runs) {
    const auto part = std::ranges::lower_bound(run->parts, space, {}, &Part::space);
    if (part != run->parts.end() && part->space == space) parts.push_back(&*part);
  }
  return parts;
}

std::string run_name(uint64_t number) { return text(kRunPrefix, number); }

FileFormat run_format(ClusterId cluster) { return {kRunMagic, kFormatVersion, cluster}; }

void encode_summary(Buffer& out, const Summary& summary) {
  encode(out, StoredSummary{summary.signposts, summary.tags.bytes(), summary.ids.bytes()});
}

void install_summary(Part& part, Section& section, Summary summary) {
  if (section.loaded()) return;
  if (part.summaries_on_disk) summary.leave_on_disk(section.summary_region().offset);
  part.run->summary_bytes += summary.memory_bytes();
  section.summary = std::move(summary);
}

}  // namespace metalog::tag_index
