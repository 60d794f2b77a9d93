// Finds the copy that a restart has made of a workflow. It has the workflow's input and results, so erasing
// the workflow alone would leave those.
//
// The workflow's last records name the copy. If they are gone, only a copy with a default ID can be found.
#pragma once

#include <deque>
#include <string>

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

  explicit CopySearch(std::string workflow) : workflow_(workflow), look_{std::move(workflow)} {}

  // What to check next, until it is over.
  const Look& look() const { return look_; }
  void on_check(const Check& check);
  bool is_over() const { return stage_ == Stage::kFound || stage_ == Stage::kFoundNone; }
  // Empty if there is none, or it has been erased.
  Bytes copy() const { return stage_ == Stage::kFound ? Bytes(look_.tag) : Bytes(); }

 private:
  enum class Stage : uint8_t {
    kReadingBack,    // From the tag's newest record toward its result.
    kSeekingResult,  // Without one, it is no failed workflow.
    kSeekingMark,    // The record by which a candidate says that it is a copy.
    kReadingMark,
    kFound,
    kFoundNone,
  };

  struct Candidate {
    std::string copy;
    std::string original;
    SeqNum named_at{};  // Zero if its ID is a guess.
  };

  void on_record(SeqNum seq, const RecordView& record);
  void read_back();
  void add_default_copies(const std::string& original);
  void try_next_candidate();

  std::string workflow_;
  Look look_;
  Stage stage_ = Stage::kReadingBack;
  size_t looks_ = 0;
  bool has_result_ = false;
  SeqNum read_back_to_;
  std::deque<Candidate> candidates_;
  Candidate candidate_;
};

}  // namespace metalog::engine
