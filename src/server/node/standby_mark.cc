#include "server/node/standby_mark.h"

#include "common/actor/small_file.h"
#include "server/node/files.h"
#include "server/node/restore_folders.h"
#include "server/runtime/real_disk.h"
#include "server/runtime/server.h"

namespace metalog {
namespace {

constexpr FileFormat kFormat{.magic = 0x5942534d /* "MSBY" */, .version = 1};

std::string name_of_mark() { return std::filesystem::path(standby_file("")).filename(); }

std::string file_of(const Config& config, const backup::Ticket& ticket) {
  return text(restoring_folder(config.path_to(config.find(ticket.sequencer)->dir)), "/promotion-", std::hex,
              ticket.drawn_bits);
}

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

Status save_ticket(const Config& config, const backup::Ticket& ticket) {
  return replace_file(file_of(config, ticket), "");
}

Status check_ticket(const Config& config, const std::vector<NodeConfig>& nodes,
                    const backup::Ticket& ticket) {
  const auto node = std::ranges::find(nodes, ticket.sequencer, &NodeConfig::name);
  // A standby's sequencer has no data until it has shown its ticket, which goes when the promotion is
  // finished.
  if (node == nodes.end() || std::filesystem::exists(file_of(config, ticket)) ||
      std::filesystem::exists(loop_folder(config.path_to(node->dir), 0)))
    return {};
  return Failure{
      text("another standby with the same names and addresses has been promoted, so this one must not start. "
           "To follow that site, move this one's folders aside on all hosts, and add --same-names. "
           "If this is the promoted site, and ",
           ticket.sequencer,
           " has lost its folder since, move only "
           "this host's folders aside, and start its nodes")};
}

}  // namespace metalog
