// A client session that can also write down what it sent and got, for `metalog check`.
#pragma once

#include "base/result.h"
#include "history/recorder.h"
#include "metalog/session.h"

namespace metalog::bench {

// One thread's history.
class HistoryFile {
 public:
  // `partial` says that the log has records that the run doesn't append.
  HistoryFile(std::string path, bool partial);

  template <class Request, class Answer>
  void add(uint64_t start, const Request& request, const Answer& answer) {
    recorder_.add({.start = start, .end = now()}, request, answer);
    if (recorder_.text().size() > kMiB) flush();
  }
  // The first failure to write, if any.
  Status finish();
  static uint64_t now();

 private:
  void flush();

  std::string path_;
  history::Recorder recorder_;
  Status status_;
};

class Channel {
 public:
  // `history` may be null.
  Channel(boost::asio::io_context& context, client::Options options, HistoryFile* history)
      : session_(context, std::move(options)), history_(history) {}

  // The append must have a request ID.
  void append(const client::Append& append, client::Callback<client::Appended> done);
  void read(const client::Read& read, client::Callback<client::Page> done);
  void trim(const client::Trim& trim, client::Callback<std::string> done);

  client::Session& session() { return session_; }

 private:
  client::Session session_;
  HistoryFile* history_;
};

}  // namespace metalog::bench
