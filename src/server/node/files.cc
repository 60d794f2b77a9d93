#include "server/node/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <filesystem>
#include <functional>

#include "common/base/text.h"
#include "server/runtime/system.h"
#include "server/runtime/transfer.h"

namespace metalog {
namespace {

constexpr size_t kMaxTextBytes = 16 * kMiB;

Status write_draft(const std::string& unfinished, const std::string& path, Bytes content,
                   mode_t permissions) {
  const Fd file(open(unfinished.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions));
  if (!file) return system_failure("can't write " + path);
  Transfer write{Transfer::Kind::kDurableWrite,     file.get(),    &path, 0,
                 const_cast<char*>(content.data()), content.size()};
  write.run();
  return write.status();
}

// `publish` is rename or link.
Status write_file(const std::string& path, Bytes content, mode_t permissions,
                  const std::function<int(const char*, const char*)>& publish) {
  const std::string unfinished = text(path, ".draft-", random_id());
  Status status = write_draft(unfinished, path, content, permissions);
  if (status && publish(unfinished.c_str(), path.c_str()) != 0)
    status = system_failure("can't write " + path);
  unlink(unfinished.c_str());
  if (!status) return status;
  return sync_folder_at(std::filesystem::absolute(path).parent_path());
}

}  // namespace

std::string as_utf8(Bytes content) {
  if (content.starts_with("\xef\xbb\xbf")) return std::string(content.substr(3));
  const bool little = content.starts_with("\xff\xfe");
  if (!little && !content.starts_with("\xfe\xff")) return std::string(content);
  std::u16string units;
  for (size_t i = 2; i + 1 < content.size(); i += 2) {
    const auto unit = load<uint16_t>(content.data() + i);
    units.push_back(little ? unit : __builtin_bswap16(unit));
  }
  return boost::locale::conv::utf_to_utf<char>(units);
}

Result<std::string> read_text_file(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure("can't read " + path);
  std::string content;
  std::array<char, 16 * kKiB> part{};
  while (content.size() <= kMaxTextBytes) {
    const ssize_t count = read(file.get(), part.data(), part.size());
    if (count < 0) return system_failure("can't read " + path);
    if (count == 0) return as_utf8(content);
    content.append(part.data(), count);
  }
  return Failure{text(path, " is larger than ", kMaxTextBytes / kMiB, " MiB")};
}

Status replace_file(const std::string& path, Bytes content, mode_t permissions) {
  return write_file(path, content, permissions, rename);
}

Status rewrite_file(const std::string& path, Bytes content) {
  std::error_code error;
  const std::string target = std::filesystem::canonical(path, error);
  struct stat old {};
  if (error || stat(target.c_str(), &old) != 0)
    return system_failure("can't write " + path, error ? error.value() : errno);
  return write_file(target, content, 0600, [&](const char* unfinished, const char* name) {
    const bool same =
        chown(unfinished, old.st_uid, old.st_gid) == 0 && chmod(unfinished, old.st_mode & 0777) == 0;
    return same ? rename(unfinished, name) : -1;
  });
}

Status create_file(const std::string& path, Bytes content, mode_t permissions) {
  return write_file(path, content, permissions, link);
}

}  // namespace metalog
