// The index's files. The input is a run's blocks, summary and directory, and a manifest. The checksums are
// added here, since a fuzzer would never find them.
#include "common/actor/small_file.h"
#include "fuzz.h"
#include "server/storage/index/files/block.h"
#include "server/storage/index/files/checkpoint.h"
#include "sim/world/world.h"

namespace metalog::tag_index {
namespace {

constexpr uint64_t kNumber = 1;
constexpr uint64_t kSalt = 77;

// Lays a run out as RunWriter does.
struct RunFile {
  explicit RunFile(ClusterId cluster) {
    encode(bytes, run_format(cluster));
    seal(bytes, 0, 0);
  }

  Region add(Bytes content) {
    const size_t begin = bytes.size();
    bytes.append(content);
    seal(bytes, begin, kSalt + begin);
    return {begin, bytes.size() - begin};
  }

  void save(Disk& disk) {
    bytes.append(std::string(round_up(bytes.size()) - bytes.size(), '\0'));
    CHECK((*disk.open(run_name(kNumber), {.create = true}))->write(0, bytes.view()).ok());
  }

  Buffer bytes;
};

void read_block(Bytes sealed) {
  // An exact copy, so that a read past its end is seen.
  const std::vector<char> copy(sealed.begin(), sealed.end());
  BlockReader reader({copy.data(), copy.size()});
  std::vector<Posting> postings;
  for (Group group; reader.next(group);) group.decode(postings);
  CHECK(postings.size() <= sealed.size());
}

void read_section(Part& part, Section& section) {
  const Run& run = *part.run;
  Mirror mirror;
  Result<Summary> summary = run.read_summary(section, mirror);
  if (!summary) return;
  install_summary(part, section, std::move(*summary));
  (void)section.summary.tags.may_hold(tag_hash(section.info.first.tag));
  (void)section.summary.ids.may_hold(UINT64_MAX);
  for (size_t i = 0; i < section.summary.signposts.size(); ++i) {
    const Region block = section.block(section.summary.signposts, i);
    CHECK(block.end() <= section.info.blocks.end());
    if (mirror.read(*run.file, block) && run.check(block, mirror)) read_block(mirror.at(block));
  }
}

void read_run(Run& run) {
  for (Part& part : run.parts) {
    (void)part.section_with(part.sections.back().info.first.tag);
    for (Section& section : part.sections) read_section(part, section);
  }
}

void read_manifest(Env& env, Bytes content) {
  const FileFormat format{0x4d494c4d, kFormatVersion, env.cluster};
  CHECK(replace_small_file(env.disk(), "index.manifest", format, content).ok());
  const Result<Recovered> recovered = recover(env);
  if (!recovered) return;
  for (const Checkpoint::Shard& shard : recovered->checkpoint.shards) {
    CHECK(recovered->checkpoint.trims_of(shard.space) != nullptr);
  }
  for (const auto& run : recovered->runs) read_run(*run);
}

}  // namespace
}  // namespace metalog::tag_index

namespace metalog::fuzz {

std::vector<std::string> seeds() {
  using namespace tag_index;
  const TagKey tag{1, 2};
  const std::vector<Posting> postings{{SeqNum(4)}, {SeqNum(9), 1000, {4096, 300}, 7}};
  Buffer block;
  BlockWriter().add(block, tag, GroupKind::kWhole, postings);
  RunFile file(ClusterId{});
  SectionInfo section{.first = Place::start_of(tag), .blocks = file.add(block.view())};
  Buffer summary;
  const uint64_t hash = tag_hash(tag);
  encode_summary(
      summary,
      {Filter({&hash, 1}, 10), {}, {{section.first, static_cast<uint32_t>(section.blocks.size_bytes), 2}}});
  section.summary_bytes = file.add(summary.view()).size_bytes;
  const std::string directory = encoded(std::vector<PartInfo>{{.space = 1, .sections = {section}}});
  const std::string manifest = encoded(Checkpoint{"state", 1, {{0, 1, 0}}, {Trims{}}}) +
                               encoded(std::vector<RunInfo>{{kNumber, kSalt, file.add(directory)}});
  return {encoded(block.view()) + encoded(summary.view()) + encoded(directory) + manifest};
}

void run(Bytes input) {
  using namespace tag_index;
  sim::World world(1);
  Env& env = world.add_host("index", {}).env();
  read_block(input);
  RunFile file(env.cluster);
  file.add(take_piece(input));
  file.add(take_piece(input));
  const RunInfo info{kNumber, kSalt, file.add(take_piece(input))};
  file.save(env.disk());
  if (const auto opened = tag_index::Run::open(env.disk(), env.cluster, info)) read_run(**opened);
  read_manifest(env, input);
}

}  // namespace metalog::fuzz
