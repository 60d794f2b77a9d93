#include "server/buckets/folder_bucket.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <mutex>
#include <set>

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

// The nodes must be able to read what a command under `sudo` writes. A file server may refuse root that.
void pass_to(const struct stat& owner, const Fd& file) {
  if (geteuid() == 0 && owner.st_uid != 0) std::ignore = fchown(file.get(), owner.st_uid, owner.st_gid);
}

Status write_durably(const std::string& path, Bytes bytes, const struct stat& owner) {
  const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640));
  if (!file) return system_failure("can't create " + path);
  pass_to(owner, file);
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
    if (!file || fstat(file.get(), &found) != 0) return unless_gone(system_failure("can't read " + path));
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
    struct stat owner {};
    if (stat(root_.c_str(), &owner) != 0)
      return errno == ENOENT ? gone() : system_failure("can't open the folder " + root_.string());
    has_written_ = true;
    for (const fs::path& folder : {fs::path(kDrafts), fs::path(key).parent_path()}) {
      if (Status made = make_folder(folder, owner); !made) return not_about_key(made);
    }
    const std::string draft = root_ / kDrafts / text(std::hex, random_id());
    Status status = write_durably(draft, bytes, owner);
    if (status) status = version.empty() ? name(draft, path) : replace(draft, key, version, owner);
    unlink(draft.c_str());
    // A key that is taken may be an earlier attempt's, whose sync failed. The caller takes that for success.
    if (!status && status.failure().error_number != EEXIST) return not_about_key(status);
    const Status synced = sync_folder_at(path.parent_path());
    return not_about_key(synced ? status : synced);
  }

  // An object that came back after a power cut would have erased data that no sweep has seen.
  Status remove(const std::string& key) override {
    const std::string path = root_ / key;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return system_failure("can't delete " + path);
    return sync_folder_of(key);
  }

  Status remove_old_versions(const std::string& key) override { return sync_folder_of(key); }

  Status make_place() override { return make_folders(root_); }

  Status remove_abandoned() override {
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
    if (error) {
      Failure failure =
          unless_gone(system_failure(text("can't list ", (root_ / folder).string()), error.value()));
      if (failure.error_number != ENOENT) return failure;
    }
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

  Failure gone() const {
    return {text("the backup's folder ", root_.string(),
                 " is missing. Mount its disk, or make the folder to begin a new backup there"),
            EIO};
  }

  // An unmounted disk must not pass for the loss of its objects.
  Failure unless_gone(const Failure& failure) const {
    return failure.error_number == ENOENT && has_written_ && access(root_.c_str(), F_OK) != 0 ? gone()
                                                                                              : failure;
  }

  // One that exists may not be durable, if its maker was killed or failed to sync it.
  Status make_folder(const fs::path& key, const struct stat& owner) {
    const fs::path path = root_ / key;
    if (key.empty()) return {};
    if (access(path.c_str(), F_OK) == 0) {
      const std::lock_guard turn(knowing_);
      if (durable_folders_.contains(key)) return {};
    }
    if (Status made = make_folder(key.parent_path(), owner); !made) return made;
    if (mkdir(path.c_str(), 0750) == 0) {
      pass_to(owner, Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)));
    } else if (errno != EEXIST) {
      return system_failure("can't make the folder " + path.string());
    }
    if (Status synced = sync_folder_at(path.parent_path()); !synced) return synced;
    const std::lock_guard turn(knowing_);
    durable_folders_.insert(key);
    return {};
  }

  Status sync_folder_of(const std::string& key) const {
    Status synced = sync_folder_at((root_ / key).parent_path());
    if (synced) return synced;
    const Failure failure = unless_gone(synced.failure());
    return failure.error_number == ENOENT ? Status() : failure;
  }

  Status replace(const std::string& draft, const std::string& key, const std::string& version,
                 const struct stat& owner) {
    // On NFS, a lock doesn't part the threads of one process.
    const std::lock_guard turn(replacing_);
    const std::string lock_path = root_ / "metalog.lock";
    const Fd lock(open(lock_path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0640));
    if (!lock || flock(lock.get(), LOCK_EX) != 0) return system_failure("can't lock " + lock_path);
    pass_to(owner, lock);
    const Result<Stored> old = get(key, kWhole);
    if (!old && old.failure().error_number != ENOENT) return old.failure();
    if (!old || old->version != version) return Failure{text((root_ / key).string(), " has changed"), EEXIST};
    return rename(draft.c_str(), (root_ / key).c_str()) == 0 ? Status()
                                                             : system_failure("can't replace " + key);
  }

  const fs::path root_;
  std::atomic<bool> has_written_ = false;
  std::mutex replacing_;
  std::mutex knowing_;
  std::set<fs::path> durable_folders_;
};

}  // namespace

std::unique_ptr<backup::Bucket> make_folder_bucket(std::string path) {
  return std::make_unique<FolderBucket>(std::move(path));
}

}  // namespace metalog
