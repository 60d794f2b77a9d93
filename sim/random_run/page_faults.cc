// Tag pages are only a cache, so these faults may strike any number of replicas.
#include "server/storage/pages/mirror_messages.h"
#include "sim/random_run/faults.h"

namespace metalog::sim {
namespace {

std::vector<std::string> files_of_pages(const Folder& folder) {
  std::vector<std::string> names;
  for (const auto& [name, inode] : folder.files()) {
    if (is_file_of_pages(name)) names.push_back(name);
  }
  return names;
}

}  // namespace

std::vector<Node*> Faults::some_storage_nodes() {
  std::vector<Node*> nodes = cluster_.nodes(Role::kStorage);
  if (random_.chance(0.6)) return {pick(random_, nodes)};
  return nodes;
}

void Faults::garble_pages() {
  const char* name_part = one_of(random_, {"page", "pages-", "page-table"});
  const bool restarts = random_.chance(0.4);
  for (const Node* node : some_storage_nodes()) {
    trace("garbled pages", *node);
    for (size_t left = any_scale(random_, 1, 40); left > 0; --left)
      pick(random_, node->loops)->disk().flip_random_bit(name_part);
    if (!restarts) continue;
    node->crash();
    boot_later(*node);
  }
}

// Files are lost, or replaced by what this loop or another had some time ago.
void Faults::mix_up_pages() {
  const double share_lost = one_of(random_, {0.0, 0.2, 1.0});
  const double share_put_back = one_of(random_, {0.0, 0.5, 1.0, 1.0});
  for (const Node* node : some_storage_nodes()) {
    trace("mixed-up pages", *node);
    node->crash();
    for (Host* loop : node->loops) {
      SimDisk& disk = loop->disk();
      for (const std::string& name : files_of_pages(disk.folder())) {
        if (random_.chance(share_lost)) disk.set_aside(name);
      }
      const Host* source = random_.chance(0.7) ? loop : pick(random_, cluster_.hosts(Role::kStorage));
      const auto backup = backups_.find(source->address());
      const Folder old = backup != backups_.end() ? backup->second.folder.copy() : Folder();
      for (const std::string& name : files_of_pages(old)) {
        if (!random_.chance(share_put_back)) continue;
        if (disk.folder().find(name)) disk.set_aside(name);
        disk.put_back({name, old.find(name)});
      }
    }
    boot_later(*node);
  }
}

void Faults::lose_pages_on_the_way() {
  using namespace storage;
  cluster_.world().trace("FAULT", "messages about pages are lost or held");
  obstruct({{.types = {one_of(
                 random_, {PageRound::kType, PageRoundDone::kType, PullPages::kType, PulledPages::kType})}}});
}

}  // namespace metalog::sim
