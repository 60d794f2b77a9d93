// Finds the copy that a restart has made of a workflow. It has the workflow's input and results, so erasing
// the workflow alone would leave those.
//
// The workflow's list of restarts names the copy. Release 0.5.0 kept no list, and finalizing makes them.
// Until then the workflow's last records name the copy, and if they are gone, only a default ID can be found.
//
// A tenant can name any tag in its own list. So an unsealed record counts only if the tag agrees, or has lost
// the records that could. Lists can also form a circle, which their newest record closes. So a copy whose own
// list is no younger than the record that names it is only reported after the erasure.
#pragma once

#include <deque>
#include <set>
#include <string>
#include <tuple>

#include "server/engine/reads.h"

namespace metalog::engine {

class CopySearch {
 public:
  // As in Reads::check.
  struct Look {
    std::string tag;
    Bytes id{};
    std::optional<SeqNum> upto{};
  };

  // The list is read before an erasure, and again after it.
  enum class Scope : uint8_t { kList, kListAndHistory };

  CopySearch(std::string workflow, Scope scope, const Context& context);

  // What to check next, until it is over.
  const Look& look() const { return look_; }
  void on_check(const Check& check);
  bool is_over() const { return stage_ >= Stage::kFound; }
  // Empty if there is none, or it has been erased. A trim isn't enough, since it leaves the bytes on disk.
  Bytes copy() const { return stage_ == Stage::kFoundNone ? Bytes() : Bytes(candidate_.copy); }
  // The copy isn't there yet, and may come at any time.
  bool is_unfinished() const { return stage_ == Stage::kFoundUnfinished; }
  // The list whose word alone says that it is a copy. Empty if there is a proof.
  Bytes unproved_by() const { return is_unproved_ ? Bytes(candidate_.unsealed_list) : Bytes(); }

 private:
  enum class Stage : uint8_t {
    kReadingList,
    kReadingBack,    // From the tag's newest record toward its result.
    kSeekingResult,  // Without one, it is no failed workflow.
    kSeekingMark,    // The record by which a candidate says that it is a copy.
    kReadingMark,
    kSeekingLoss,    // Of any of the candidate's records.
    kSeekingCircle,  // An earlier record in the candidate's own list.
    kFound,
    kFoundUnfinished,
    kFoundNone,
  };

  enum class Listed : uint8_t { kNo, kBegun, kCopied, kVoid };

  struct Candidate {
    std::string copy;
    std::string original;
    SeqNum named_at{};  // By the original's history. Zero if that is gone, or the list names it.
    Listed listed = Listed::kNo;
    SeqNum listed_at{};
    std::string unsealed_list{};
  };

  std::string list_of(const std::string& original) const;
  void read_list(const std::string& original);
  void on_listed(SeqNum seq, const RecordView& record);
  void on_no_mark(const Check& check);
  void believe_list(Stage found);
  void on_found();
  void add(Candidate candidate);
  void on_record(SeqNum seq, const RecordView& record);
  void read_back();
  void add_default_copies(const std::string& original);
  void try_next_candidate();

  std::string workflow_;
  const Context* context_;
  Scope scope_;
  bool reads_history_ = scope_ == Scope::kListAndHistory;
  Look look_;
  Stage stage_{};
  std::string lister_;  // Whose list it reads.
  size_t unlisted_looks_ = 0;
  bool has_result_ = false;
  bool is_unproved_ = false;
  SeqNum read_back_to_;
  std::deque<Candidate> candidates_;
  std::set<std::tuple<std::string, std::string, SeqNum>> added_;  // The candidates so far.
  Candidate candidate_;
};

}  // namespace metalog::engine
