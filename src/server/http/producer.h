// Puts one request's jobs into a queue. That takes only appends, unless an ID has been used before.
#pragma once

#include "server/http/object_host.h"

namespace metalog::http {

struct NewJob {
  std::string id;  // If it is empty, one is drawn.
  std::string body;
  client::Milliseconds delay{};
};

// Its copies do nothing more once the request has been given up.
class Producer {
 public:
  // The exchange has begun.
  Producer(ObjectHost& host, const Exchange& exchange, std::string queue);

  void put(NewJob job, client::Callback<objects::Answer> done) const;
  // With one append if all are new and differ. Otherwise each is put by itself, and a failure names those
  // that weren't.
  void put_many(std::vector<NewJob> jobs, client::Callback<objects::Answer> done) const;

 private:
  client::Milliseconds time_left() const;
  void append(std::span<const NewJob> jobs, client::Callback<client::Appended> done) const;
  void put_each(const std::vector<NewJob>& jobs, bool batch_may_have_landed,
                const client::Callback<objects::Answer>& done) const;

  ObjectHost& host_;
  client::Session& session_;
  std::weak_ptr<void> carrier_;  // It keeps the session.
  std::string token_;
  std::string queue_;
  dispatcher::CallDate date_;
  bool is_undated_;
  Time deadline_;
};

}  // namespace metalog::http
