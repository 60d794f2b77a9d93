#include "server/node/standby_mark.h"

#include "common/actor/small_file.h"
#include "server/node/files.h"
#include "server/node/restore_folders.h"
#include "server/runtime/real_disk.h"

namespace metalog {
namespace {

constexpr FileFormat kFormat{.magic = 0x5942534d /* "MSBY" */, .version = 1};

std::string name_of_mark() { return std::filesystem::path(standby_file("")).filename(); }

}  // namespace

Status save_standby_mark(const std::string& dir, const StandbyMark& mark) {
  return replace_file(standby_file(dir), with_checksum({kFormat, encoded(mark)}));
}

Result<StandbyMark> read_standby_mark(const std::string& dir) {
  const auto folder = RealDisk::for_reading(restoring_folder(dir));
  if (!folder) return folder.failure();
  const Result<std::string> content = read_whole_file(**folder, name_of_mark());
  if (!content) return content.failure();
  Bytes rest = *content;
  Envelope envelope;
  if (!take_envelope(rest, envelope)) return StandbyMark();
  if (Status known = check_format(envelope.format, kFormat, standby_file(dir)); !known)
    return known.failure();
  return decode<StandbyMark>(envelope.content).value_or(StandbyMark());
}

}  // namespace metalog
