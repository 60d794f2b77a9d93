// Clients that use every operation on a few tags, so that they race. The history checker judges the answers.
#pragma once

#include <map>

#include "sim/cluster/cluster.h"
#include "sim/random_run/draw.h"

namespace metalog::sim {

class Workload {
 public:
  Workload(SimCluster& cluster, uint64_t seed);

  // Starts about so many operations at random times in the period.
  void start(size_t operations, Duration period);
  void stop() { stopped_ = true; }

  const std::vector<std::string>& tags() const { return tags_; }
  // The appends whose clients gave up without a final answer.
  const std::vector<Append>& abandoned() const { return abandoned_; }
  // What the data of every record with this home tag begins with. Empty if this workload erases nothing.
  std::string mark_of(const std::string& tag) const { return erases_ ? text("<data of ", tag, ">") : ""; }
  uint64_t answers() const { return answers_; }

 private:
  using Operation = void (Workload::*)();

  void append_plain();
  void append_linked();
  void append_batch();
  void append_large();
  void append_flood();
  void append_twins();
  void repeat_append();
  void straggle();
  void outlast_a_hold();
  void live_through_holds();
  void ship();
  void reuse_id();
  void regroup();
  void race_on_condition();
  void cross_conditions();
  void read_then_append();
  void read_latest();
  void read_tail();
  void read_news();
  void read_range();
  void read_by_id();
  void scan();
  void scan_shares();
  void follow();
  void trim();
  void release();
  void list_held();
  void erase();

  const std::string& any_tag();
  std::string tag_for_append();
  SeqNum any_position();
  NewRecord new_record(size_t also_count = 0);
  wire::HoldChange any_hold_change();
  Append new_append(std::string tag, size_t also_count = 0);
  Client& any_engine();

  // Makes an attempt of one call each time, and compares their answers.
  std::function<void()> attempts_of(const Append& append);
  void send_in_turn(std::vector<std::function<Request()>> requests, std::function<void()> done);
  void change_hold(const std::shared_ptr<std::vector<Append>>& appends, size_t changes);
  void take_steps(const std::string& tag, size_t steps);
  Request any_change(std::vector<Append>& appends);
  void send(Request request, Client::Callback done);
  void submit(const Append& append, size_t retries = 3);
  void read_pages(const Read& read, size_t pages);
  void keep_following(const Read& read, size_t rounds);
  void check_refusal(const Append& append, const Answer& answer);
  void learn(const Request& request, const Answer& answer);

  SimCluster& cluster_;
  Random random_;
  Mix<Operation> mix_;
  size_t max_data_bytes_;
  double fresh_tag_chance_;
  double hold_chance_;
  bool erases_ = false;
  bool stopped_ = false;

  std::vector<std::string> tags_;  // The first `hot_tags_` get most of the work.
  size_t hot_tags_;
  std::vector<Append> sent_;
  std::vector<Append> abandoned_;
  std::map<std::string, SeqNum> last_;      // As far as the answers have shown.
  std::map<std::string, size_t> attempts_;  // By request ID.
  SeqNum tail_;
  SeqNum trimmed_before_{1};
  uint64_t ids_ = 0;
  size_t large_left_ = 3;
  size_t floods_left_ = 6;
  size_t in_flight_ = 0;
  uint64_t answers_ = 0;
};

}  // namespace metalog::sim
