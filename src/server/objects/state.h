// A key's records, and the JSON of turns and commits.
#pragma once

#include "server/objects/cell.h"

namespace metalog::objects {

struct State {
  uint64_t version = 0;  // Zero if the key has no state.
  std::string json = "null";
};

// A transaction's new state for a key other than its home. It counts once its mark follows.
struct Offer {
  CommitMark mark;
  uint64_t home_last = 0;  // The condition of its commit.
  State state;
  std::string stamp{};  // As in aborting.h.
};

struct KeyState {
  std::string key;
  uint64_t last = 0;
  State state;
  std::optional<Offer> open_offer{};
  bool is_lost = false;
};

struct Operation {
  std::string id;
  std::string op;        // JSON.
  std::string answer{};  // JSON, once it has run.
};

// What a search for an operation's ID has found.
struct Search {
  std::optional<Operation> applied;
  uint64_t upto = 0;  // Its record's number, or how far there is none.
};

// Says which states a commit was made of.
struct KeyTurn {
  // The bit of a reservation which says that the turn has other callers' operations.
  static constexpr uint64_t kShared = 2;

  static std::optional<KeyTurn> parse(Bytes text);
  bool operator==(const KeyTurn&) const = default;
  std::string text() const;

  uint64_t reservation = 0;  // Unless it is zero, an engine keeps the key's other callers waiting for it.
  std::vector<uint64_t> lasts;
  // The oldest date of its operations, by which the log refuses one whose ID may have been freed.
  std::optional<uint64_t> since{};
};

struct Commit {
  // Takes the states and the operations from a request's body, or says what is wrong with it.
  std::optional<Error> fill(Bytes body);

  std::vector<std::string> keys;
  uint64_t version = 0;
  KeyTurn turn;
  // Both are empty if the reducer has failed. The commit then only confirms that the turn's states were
  // current.
  std::vector<std::string> states{};
  std::vector<Operation> operations{};
};

Reply<KeyState> state_in(const Cell& cell, const Snapshot& snapshot);
std::string value_of(const State& state, const Offer* offer = nullptr);
std::vector<Companion> records_of(const std::vector<Operation>& operations);

// Reads the key for a writer. It has no open offer: one that stays open for a moment is aborted.
Task<Reply<KeyState>> settle(Cell& cell, bool asks_priority);
// With `after`, it fails as `trimmed` unless it can tell that no later record had the ID. `floor` remembers
// between calls how far the tag is trimmed.
Task<Reply<Search>> search(Cell& cell, std::string id, std::optional<uint64_t> after, uint64_t& floor);

// Whether a write with the condition `last` has failed because another got in first.
bool has_lost_race(const Error& error, uint64_t last);
// Whether its operations may have taken effect all the same. The log refuses an ID as `trimmed` if it has had
// it.
bool leaves_doubt(const Error& error);
// What a commit's caller is told of such a write's error. After `conflict` it begins again.
Error failure_of(const Commit& commit, const Error& error, uint64_t last);

// For a caller whose ID the `applied` operation has.
Reply<Answer> answer_to_repeat(Bytes op, const Operation& applied);
std::optional<Error> refuse_older(uint64_t version, const KeyState& key);
// Nobody waits for its commit.
void give_own_turn(Call& call, std::span<const KeyState> keys, const Operation& operation);
Answer answer_with_turn(const KeyTurn& turn, const CallDate& date, std::span<const KeyState> keys,
                        std::span<const Operation* const> operations);
// Adds the member "states".
void append_states(std::string& out, std::span<const KeyState> keys);

}  // namespace metalog::objects
