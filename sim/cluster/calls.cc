#include "sim/cluster/calls.h"

namespace metalog::sim {
namespace {

void print(std::ostream& out, const Append& append) {
  out << "append " << append.tag;
  if (append.if_last) out << " if_last=" << *append.if_last;
  if (append.since) out << " since=" << *append.since;
  if (append.upto) out << " upto=" << *append.upto;
  if (append.hold != wire::HoldChange::kNone) out << " hold=" << static_cast<int>(append.hold);
  for (const NewRecord& record : append.records) {
    out << " (" << record.id << ", " << record.data.size() << " bytes";
    for (const std::string& tag : record.also) out << ", also " << tag;
    out << ")";
  }
}

void print(std::ostream& out, const Read& read) {
  out << "read " << read.tag << " after=" << read.after << " limit=" << read.limit;
  if (read.upto) out << " upto=" << *read.upto;
  if (read.backward) out << " backward";
  if (read.wait > 0s) out << " wait=" << read.wait / 1ms << "ms";
  if (!read.id.empty()) out << " id=" << read.id;
  if (!read.prefix.empty()) out << " prefix=" << read.prefix;
  if (read.share != Share()) out << " share=" << read.share.index << "/" << read.share.count;
  if (read.batches) out << " batches";
}

void print(std::ostream& out, const Trim& trim) {
  out << "trim before=" << trim.before << (trim.forget ? " forget" : "");
}

void print(std::ostream& out, const Release& release) {
  out << "release " << release.tag;
  if (release.before) out << " before=" << *release.before;
  if (release.upto) out << " upto=" << *release.upto;
}

void print(std::ostream& out, const ListHeld& list) { out << "held " << list.prefix; }

void print(std::ostream& out, const wire::Command& command) {
  out << "command " << command.index();
  if (const auto* erase = std::get_if<wire::EraseCommand>(&command))
    out << " erase " << erase->tag << " upto=" << erase->upto;
}

}  // namespace

std::vector<SeqNum> Answer::seqs() const {
  std::vector<SeqNum> all;
  all.reserve(records.size());
  for (const ReadRecord& record : records) all.push_back(record.seq);
  return all;
}

std::ostream& operator<<(std::ostream& out, const Request& request) {
  std::visit([&](const auto& held) { print(out, held); }, request);
  return out;
}

std::ostream& operator<<(std::ostream& out, const Answer& answer) {
  if (!answer.arrived) return out << "no answer";
  if (answer.error) {
    return out << "error " << static_cast<int>(*answer.error) << " seq=" << answer.seq << " (" << answer.text
               << (answer.maybe_applied ? "; maybe applied)" : ")");
  }
  if (answer.seq != SeqNum()) return out << (answer.duplicate ? "duplicate " : "appended ") << answer.seq;
  if (const auto completion = decode<wire::Completion>(answer.text))
    return out << (completion->done ? "done" : "waits for ") << completion->waiting_for;
  out << "ok upto=" << answer.upto << " next=" << answer.next << (answer.more ? " more" : "") << " [";
  for (const ReadRecord& record : answer.records) out << " " << record.seq;
  return out << " ]";
}

Read next_page(Read read, const Answer& page) {
  read.wait = {};
  read.upto = read.backward ? page.next : page.upto;
  if (!read.backward) read.after = page.next;
  return read;
}

}  // namespace metalog::sim
