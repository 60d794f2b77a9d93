// A client session that can also write down what it sent and got, for `metalog check`.
#pragma once

#include <algorithm>

#include "checker/history/recorder.h"
#include "common/base/hash.h"
#include "common/base/result.h"
#include "metalog/session.h"

namespace metalog::recording {

// One thread's history.
class HistoryFile {
 public:
  // `partial` says that the log has records that the run doesn't append.
  // Of the tags, it keeps the calls of one in `sample`. Every file picks the same ones.
  HistoryFile(std::string path, bool partial, uint64_t sample = 1);

  bool keeps(Bytes tag) const { return sample_ == 1 || hash64(tag) % sample_ == 0; }

  template <class Request, class Answer>
  void add(uint64_t start, std::string_view via, const Request& request, const Answer& answer) {
    recorder_.add({.start = start, .end = std::max(start, now()), .via = via}, request, answer);
    if (recorder_.text().size() > kMiB) flush();
  }
  void comment(std::string_view line) { recorder_.comment(line); }
  bool ok() const { return status_.ok(); }
  // The first failure to write, if any.
  Status finish();
  static uint64_t now();

 private:
  void flush();

  std::string path_;
  uint64_t sample_;
  history::Recorder recorder_;
  Status status_;
};

class Channel {
 public:
  // `history` may be null.
  Channel(boost::asio::io_context& context, client::Options options, HistoryFile* history)
      : via_(options.endpoints.size() == 1 ? options.endpoints[0] : ""),
        session_(context, std::move(options)),
        history_(history) {}

  // Every record must have a request ID.
  void append(const client::Append& append, client::Callback<client::Appended> done);
  void append(const client::Batch& batch, client::Callback<client::Appended> done);
  void read(const client::Read& read, client::Callback<client::Page> done);
  void release(const client::Release& release, client::Callback<std::string> done);
  // It must have its `upto`.
  void erase(const client::Erase& erase);
  void trim(const client::Trim& trim, client::Callback<std::string> done);

  client::Session& session() { return session_; }

 private:
  bool records(Bytes tag) const { return history_ != nullptr && history_->keeps(tag); }

  std::string via_;
  client::Session session_;
  HistoryFile* history_;
};

}  // namespace metalog::recording
