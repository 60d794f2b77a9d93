// The content of a simulated disk: names and files, and what becomes of them when things go wrong.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/world/inode.h"

namespace metalog::sim {

// A byte that was damaged on purpose.
struct Flip {
  // Flips the bit back, unless its block has been overwritten.
  void undo() const;

  std::string file;
  std::shared_ptr<Inode> inode;
  uint64_t offset = 0;
  char bad_byte = 0;
  unsigned bit = 0;
  std::string sound_block;
};

// A file that was moved out of its folder.
struct AsideFile {
  std::string name;
  std::shared_ptr<Inode> inode;
};

class Folder {
 public:
  using Files = std::map<std::string, std::shared_ptr<Inode>>;

  const Files& files() const { return visible_; }
  std::shared_ptr<Inode> find(const std::string& name) const;
  uint64_t used_bytes() const;
  // The name of a file that has these bytes. Empty if none has.
  std::string file_with(Bytes bytes) const;

  // Of a file that isn't all zeros, and whose name contains `name_part`. Empty if there is none.
  std::string random_name(Random& random, const std::string& name_part) const;

  std::shared_ptr<Inode> create(const std::string& name,
                                std::shared_ptr<Inode> inode = std::make_shared<Inode>());
  void rename(const std::string& from, const std::string& to);
  void exchange(const std::string& one, const std::string& other);
  void remove(const std::string& name);
  void sync();

  // Keeps a random part of whatever is unsynced.
  void lose_power(Random& random);
  // An independent, fully synced copy of what reads see now.
  Folder copy() const;
  // Flips a bit among the written bytes of a file whose name contains `name_part`, if there is one.
  std::optional<Flip> flip_random_bit(Random& random, const std::string& name_part);
  // False once the byte has been overwritten or deleted.
  bool still_has(const Flip& flip) const;

 private:
  // From now on the file has this name only. An empty one removes it.
  struct Naming {
    std::shared_ptr<Inode> inode;
    std::string name;
  };

  // A power loss keeps all of it or none.
  using Change = std::vector<Naming>;

  static void apply(const Change& change, Files& files);
  void make(Change change);

  Files visible_;
  Files durable_;
  std::vector<Change> unsynced_;
};

}  // namespace metalog::sim
