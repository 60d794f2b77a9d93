// A client session that writes each call and its answer to a history.
#pragma once

#include "history/recorder.h"
#include "metalog/session.h"

namespace metalog::recording {

// Unix nanoseconds, which recorders on several machines can share.
uint64_t now_ns();

// An append that owns its bytes, so that it can be sent again.
struct AppendCall {
  struct Entry {
    std::string id;
    std::string data;
    std::vector<std::string> also;
  };

  std::string tag;
  std::vector<Entry> entries;
  std::optional<uint64_t> if_last;
};

class RecordedSession {
 public:
  RecordedSession(client::Loop& loop, const client::Options& options, history::Recorder& recorder);

  void append(const AppendCall& call, client::Callback<client::Appended> done);
  void read(const client::Read& read, client::Callback<client::Page> done);
  void trim(const client::Trim& trim, client::Callback<std::string> done);

  size_t pending() const { return session_.pending(); }
  std::optional<uint64_t> cluster_id() const { return session_.cluster_id(); }

 private:
  template <class Request, class Value>
  void record(uint64_t start, const Request& request, const client::Reply<Value>& reply);

  client::Session session_;
  history::Recorder& recorder_;
  std::string via_;
  Buffer items_;
};

}  // namespace metalog::recording
