#include "server/buckets/folder_bucket.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <mutex>

#include "common/base/hash.h"
#include "common/base/text.h"
#include "server/runtime/system.h"

namespace metalog {
namespace {

namespace fs = std::filesystem;
using backup::Stored;

// A writer that was killed may have left data here that is erased later.
constexpr Bytes kDrafts = "drafts";
constexpr auto kLongestDraft = 10min;

Status write_durably(const std::string& path, Bytes bytes) {
  const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640));
  if (!file) return system_failure("can't create " + path);
  while (!bytes.empty()) {
    const ssize_t written = write(file.get(), bytes.data(), bytes.size());
    if (written < 0) return system_failure("can't write " + path);
    bytes.remove_prefix(written);
  }
  return fdatasync(file.get()) == 0 ? Status() : system_failure("can't sync " + path);
}

// A client of NFS believes for up to a minute that a name is still missing, unless it opens the folder anew.
Fd open_afresh(const fs::path& path) {
  Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file || errno != ENOENT || !path.has_parent_path()) return file;
  std::ignore = open_afresh(path.parent_path());
  return Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

class FolderBucket final : public backup::Bucket {
 public:
  explicit FolderBucket(std::string root) : root_(std::move(root)) {}

  Result<Stored> get(const std::string& key, uint64_t first_bytes) override {
    const std::string path = root_ / key;
    const Fd file = open_afresh(path);
    struct stat found {};
    if (!file || fstat(file.get(), &found) != 0) return system_failure("can't read " + path);
    std::string bytes(std::min<uint64_t>(found.st_size, first_bytes == kWhole ? UINT64_MAX : first_bytes),
                      '\0');
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t count = read(file.get(), &bytes[done], bytes.size() - done);
      if (count <= 0) return system_failure("can't read " + path, count == 0 ? EIO : errno);
      done += count;
    }
    std::string version = text(hash64(bytes));
    return Stored{std::move(bytes), std::move(version)};
  }

  Status put(const std::string& key, Bytes bytes, const std::string& version) override {
    const fs::path path = root_ / key;
    for (const fs::path& folder : {root_ / kDrafts, path.parent_path()}) {
      if (Status made = access(folder.c_str(), F_OK) == 0 ? Status() : make_folders(folder); !made)
        return not_about_key(made);
    }
    const std::string draft = root_ / kDrafts / text(std::hex, random_id());
    Status status = write_durably(draft, bytes);
    if (status) status = version.empty() ? name(draft, path) : replace(draft, key, version);
    unlink(draft.c_str());
    return not_about_key(status ? sync_folder_at(path.parent_path()) : status);
  }

  Status remove(const std::string& key) override {
    const std::string path = root_ / key;
    return unlink(path.c_str()) == 0 || errno == ENOENT ? Status() : system_failure("can't delete " + path);
  }

  // A sweep comes here, so it takes the abandoned drafts too.
  Status remove_old_versions(const std::string& /*key*/) override {
    const auto drafts = list(std::string(kDrafts), "", kMostListed);
    if (!drafts) return drafts.failure();
    for (const std::string& draft : *drafts) {
      std::error_code error;
      const auto written = fs::last_write_time(root_ / kDrafts / draft, error);
      if (!error && fs::file_time_type::clock::now() - written > kLongestDraft)
        fs::remove(root_ / kDrafts / draft, error);
    }
    return {};
  }

  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        size_t limit) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / folder, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      if (std::string name = entry->path().filename(); name > after) names.push_back(std::move(name));
    }
    if (error && error.value() != ENOENT)
      return system_failure(text("can't list ", (root_ / folder).string()), error.value());
    const auto end = names.begin() + static_cast<ptrdiff_t>(std::min(limit, names.size()));
    std::ranges::partial_sort(names, end);
    names.erase(end, names.end());
    return names;
  }

 private:
  static Status not_about_key(const Status& status) {
    return !status && status.failure().error_number == ENOENT ? Failure{status.failure().message, EIO}
                                                              : status;
  }

  static Status name(const std::string& draft, const std::string& path) {
    return link(draft.c_str(), path.c_str()) == 0 ? Status() : system_failure("can't make the link " + path);
  }

  Status replace(const std::string& draft, const std::string& key, const std::string& version) {
    // On NFS, a lock doesn't part the threads of one process.
    const std::lock_guard turn(replacing_);
    const std::string lock_path = root_ / "metalog.lock";
    const Fd lock(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0640));
    if (!lock || flock(lock.get(), LOCK_EX) != 0) return system_failure("can't lock " + lock_path);
    const Result<Stored> old = get(key, kWhole);
    if (!old && old.failure().error_number != ENOENT) return old.failure();
    if (!old || old->version != version) return Failure{text((root_ / key).string(), " has changed"), EEXIST};
    return rename(draft.c_str(), (root_ / key).c_str()) == 0 ? Status()
                                                             : system_failure("can't replace " + key);
  }

  const fs::path root_;
  std::mutex replacing_;
};

}  // namespace

std::unique_ptr<backup::Bucket> make_folder_bucket(std::string path) {
  return std::make_unique<FolderBucket>(std::move(path));
}

}  // namespace metalog
