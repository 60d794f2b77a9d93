// Lets a test answer chosen requests in the engine's place.
#pragma once

#include "common/base/buffer.h"
#include "server/workflows/base/context.h"

namespace metalog::sim {

class Meddler final : public dispatcher::Log {
 public:
  using Verdict = std::optional<client::Error>;

  explicit Meddler(Log& log) : log_(log) {}

  void append(const client::Batch& batch, client::Callback<client::Appended> done) override {
    if (holds_append()) {
      resume = [this, batch, done, tag = std::string(batch.tag), parts = parts_of(batch)] {
        std::vector<client::Batch::Entry> entries;
        entries.reserve(parts.size());
        for (const auto& [data, id] : parts) entries.push_back({data, id});
        log_.append({tag, entries, batch.if_last, batch.timeout, batch.hold, batch.passed}, done);
      };
      return;
    }
    const Verdict error = on_append(batch.tag);
    if (repeats_appends) log_.append(batch, [](const auto& /*lost*/) {});
    error ? done(*error) : log_.append(batch, done);
  }
  void read(const client::Read& read, client::Callback<client::Page> done) override {
    if (holds_later_page && read.upto) {
      holds_later_page = false;
      resume = [this, read, done] { log_.read(read, done); };
      return;
    }
    read_error ? done(*read_error) : log_.read(read, done);
  }
  void release(const client::Release& release, client::Callback<std::string> done) override {
    log_.release(release, done);
  }
  void held(const client::ListHeld& list, client::Callback<client::HeldPage> done) override {
    log_.held(list, done);
  }
  void partitions(client::Callback<std::string> done) override { log_.partitions(done); }
  void erasures(uint64_t after, client::Callback<std::string> done) override { log_.erasures(after, done); }
  void admin(Bytes command, client::Callback<std::string> done) override { log_.admin(command, done); }

  std::function<Verdict(Bytes tag)> on_append = [](Bytes /*tag*/) { return Verdict(); };
  std::function<bool()> holds_append = [] { return false; };  // Until `resume`.
  bool holds_later_page = false;                              // Of a backward read, until `resume`.
  std::function<void()> resume;
  Verdict read_error;
  bool repeats_appends = false;

 private:
  static std::vector<std::pair<std::string, std::string>> parts_of(const client::Batch& batch) {
    std::vector<std::pair<std::string, std::string>> parts;
    parts.reserve(batch.entries.size());
    for (const client::Batch::Entry& entry : batch.entries) parts.emplace_back(entry.data, entry.id);
    return parts;
  }

  Log& log_;
};

struct NoCaller final : dispatcher::Caller {
  void forget(const std::string& /*prefix*/) override {}
  void call(const dispatcher::Call& /*call*/,
            std::function<void(const dispatcher::Answer&)> /*done*/) override {}
  void cancel(uint64_t /*number*/) override {}
  void probe(const dispatcher::Function& /*function*/, std::function<void(bool)> /*done*/) override {}
};

}  // namespace metalog::sim
