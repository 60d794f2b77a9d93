// The letters by which one dispatcher has another make a call for it, which is an *errand*. Each dispatcher
// has a tag for those that it gets. They are written from cluster version 2 on.
#pragma once

#include <variant>

#include "common/wire/workflow.h"
#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

struct Correspondent {
  std::string name;
  uint64_t boot = 0;
};

// A Call, whose function the runner looks up in its own configuration.
struct ErrandOrder {
  Correspondent sender;
  uint64_t registry_needed = 0;
  std::string prefix;  // The function's name, which may have a version too.
  std::string id;
  uint32_t attempt = 0;
  uint64_t time_ms = 0;
  bool is_alone = false;
  bool is_in_group = false;
  uint32_t places = 0;
  uint64_t admitted = 0;
};

// From cluster version 3 on.
struct TracedErrandOrder {
  ErrandOrder order;
  std::string traceparent;
};

// An Answer without the workflow's data, since no erasure reaches a letter.
struct ErrandAnswer {
  Answer::Kind kind{};
  std::string error;
  Duration retry_after{};
  uint64_t step_hash = 0;  // Zero if it names none.
  bool has_spare_attempts = false;
};

// From cluster version 3 on, it has the rest too.
struct ErrandReport {
  ErrandAnswer answer;
  bool is_unfit = false;
  bool is_busy = false;
  Answer::Source source{};
};

struct ErrandCancellation {};

// The runner is to record the whole answer in the workflow's history.
struct ErrandFailure {
  uint16_t attempt = 0;
};

using ErrandNews = std::variant<ErrandOrder, ErrandAnswer, ErrandCancellation, ErrandFailure, ErrandReport,
                                TracedErrandOrder>;

struct ErrandLetter {
  uint64_t boot = 0;  // Its receiver's.
  uint64_t call = 0;
  ErrandNews news;
};

class ErrandPost {
 public:
  using OnLetter = std::function<void(const ErrandLetter&, uint64_t time_ms)>;

  ErrandPost(Context& context, const wire::Partitions& layout, OnLetter on_letter)
      : context_(context), layout_(layout), on_letter_(std::move(on_letter)) {}

  // A letter may be lost, and then the call's timeout ends its errand.
  void send(const Correspondent& to, uint64_t call, ErrandNews news);
  // Reads its own letters for some seconds more. The first call says where they begin.
  void listen(uint64_t after);

 private:
  const std::string& tag_of(const std::string& name);
  void follow();

  Context& context_;
  const wire::Partitions& layout_;
  const OnLetter on_letter_;
  std::map<std::string, std::string> tags_;
  std::optional<uint64_t> position_;
  Time listen_until_{};
  bool is_following_ = false;
};

}  // namespace metalog::dispatcher
