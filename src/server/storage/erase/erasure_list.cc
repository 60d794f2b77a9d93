#include "server/storage/erase/erasure_list.h"

#include <cerrno>

#include "common/actor/small_file.h"

namespace metalog::storage {
namespace {

constexpr const char* kFile = "erasures";

// The packed erasures follow.
struct ListHead {
  Incarnations incarnations;
  MetaIndex index;
  uint64_t fence_offset = 0;
  Erasures::Image erasures;
};

FileFormat format_of(ClusterId cluster) {
  return {.magic = 0x5352454d /* "MERS" */, .version = 1, .cluster = cluster};
}

}  // namespace

std::string ErasureList::encode(const State& state) {
  const ListHead head{state.incarnations(), state.index(), state.object_terms().fence_offset,
                      state.erasures().image()};
  return encoded(head) + state.erasures().packed();
}

Status ErasureList::save(Disk& disk, ClusterId cluster, Bytes content) {
  Status saved = replace_small_file(disk, kFile, format_of(cluster), content);
  // A full disk needs that room for a trim.
  if (!saved) std::ignore = disk.remove(unfinished_name(kFile));
  return saved;
}

Result<ErasureList> ErasureList::load(Env& env, const Erasures::HomeOf& home_of) {
  const Result<std::string> content = read_small_file(env.disk(), kFile, format_of(env.cluster));
  if (!content) return content.failure();
  Bytes rest = *content;
  ListHead head;
  std::optional<Erasures> erasures;
  if (take(rest, head)) erasures = Erasures::from(head.erasures, rest, home_of);
  if (!erasures) return Failure{text(kFile, " is malformed"), EBADMSG};
  return ErasureList{std::move(head.incarnations), head.index, head.fence_offset, std::move(*erasures)};
}

}  // namespace metalog::storage
