#include "sim/world/folder.h"

#include <algorithm>

namespace metalog::sim {
namespace {

std::string block_around(const Inode& inode, uint64_t offset) {
  const uint64_t begin = std::min(offset / kBlockBytes * kBlockBytes, inode.size());
  std::string block(std::min(kBlockBytes, inode.size() - begin), '\0');
  inode.read(begin, block);
  return block;
}

}  // namespace

void Flip::undo() const {
  std::string flipped = sound_block;
  flipped[offset % kBlockBytes] = bad_byte;
  if (block_around(*inode, offset).starts_with(flipped)) inode->flip_bit(offset, bit);
}

std::shared_ptr<Inode> Folder::find(const std::string& name) const {
  const auto found = visible_.find(name);
  return found == visible_.end() ? nullptr : found->second;
}

std::string Folder::file_with(Bytes bytes) const {
  for (const auto& [name, inode] : visible_) {
    std::string content(inode->size(), '\0');
    inode->read(0, content);
    if (content.find(bytes) != std::string::npos) return name;
  }
  return "";
}

uint64_t Folder::used_bytes() const {
  uint64_t total = 0;
  for (const auto& [name, inode] : visible_) total += inode->used_bytes();
  return total;
}

void Folder::apply(const Change& change, Files& files) {
  for (const Naming& naming : change) {
    std::erase_if(files, [&](const auto& file) { return file.second == naming.inode; });
    if (!naming.name.empty()) files[naming.name] = naming.inode;
  }
}

void Folder::make(Change change) {
  apply(change, visible_);
  unsynced_.push_back(std::move(change));
}

std::string Folder::random_name(Random& random, const std::string& name_part) const {
  std::vector<std::string> names;
  for (const auto& [name, inode] : visible_) {
    if (name.find(name_part) != std::string::npos && !inode->written_blocks().empty()) names.push_back(name);
  }
  return names.empty() ? "" : names[random.below(names.size())];
}

std::shared_ptr<Inode> Folder::create(const std::string& name, std::shared_ptr<Inode> inode) {
  make({{std::move(inode), name}});
  return find(name);
}

void Folder::rename(const std::string& from, const std::string& to) { make({{find(from), to}}); }

void Folder::exchange(const std::string& one, const std::string& other) {
  make({{find(one), other}, {find(other), one}});
}

void Folder::remove(const std::string& name) { make({{find(name), ""}}); }

void Folder::sync() {
  durable_ = visible_;
  unsynced_.clear();
}

void Folder::lose_power(Random& random) {
  for (const Change& change : unsynced_) {
    if (random.chance(0.5)) apply(change, durable_);
  }
  unsynced_.clear();
  visible_ = durable_;
  for (const auto& [name, inode] : visible_) {
    inode->fail_sync(random);
    inode->drop_cache();
  }
}

Folder Folder::copy() const {
  Folder result;
  for (const auto& [name, inode] : visible_) {
    (result.visible_[name] = std::make_shared<Inode>(*inode))->sync();
  }
  result.sync();
  return result;
}

std::optional<Flip> Folder::flip_random_bit(Random& random, const std::string& name_part) {
  std::vector<std::pair<const Files::value_type*, uint64_t>> blocks;
  for (const auto& file : visible_) {
    if (file.first.find(name_part) == std::string::npos) continue;
    for (const uint64_t offset : file.second->written_blocks()) blocks.emplace_back(&file, offset);
  }
  if (blocks.empty()) return std::nullopt;
  const auto [file, offset] = blocks[random.below(blocks.size())];
  Inode& inode = *file->second;
  const std::string block = block_around(inode, offset);
  // Most blocks of a small log are padding, where a flipped bit tests nothing.
  Flip flip{file->first, file->second, offset + random.below(block.find_last_not_of('\0') + 1)};
  flip.bit = random.below(8);
  flip.sound_block = block;
  inode.flip_bit(flip.offset, flip.bit);
  inode.read(flip.offset, {&flip.bad_byte, 1});
  return flip;
}

bool Folder::still_has(const Flip& flip) const {
  const bool kept =
      std::ranges::any_of(visible_, [&](const auto& file) { return file.second == flip.inode; });
  if (!kept || flip.offset >= flip.inode->size()) return false;
  char byte = 0;
  flip.inode->read(flip.offset, {&byte, 1});
  return byte == flip.bad_byte;
}

}  // namespace metalog::sim
