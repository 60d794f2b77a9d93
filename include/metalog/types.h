// The requests and answers of Metalog's C++ client.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

namespace metalog::client {

using Milliseconds = std::chrono::milliseconds;

// The furthest that a client has seen of the log. Engines tell by it whether the log was restored since.
struct Mark {
  uint64_t life = 0;
  uint64_t seq = 0;
};

struct Options {
  // Each is `host:port`, `tls://host:port` or `unix:PATH`. The first that works is used: put the nearest
  // first.
  std::vector<std::string> endpoints;
  std::string token;
  // For TLS: a PEM file with the cluster's certificate authority. No other is trusted.
  std::string ca_file;
  // How long an operation is retried, unless it has a timeout of its own.
  Milliseconds timeout{10'000};
  // An engine that has work and stays silent this long, even to a probe, is left for the next.
  Milliseconds silence_limit{1'000};
  // False makes one attempt, and reports a retryable error in place of retrying it.
  bool retry = true;
  // Past either bound, a new operation fails at once as `overloaded`.
  size_t max_pending = 200'000;
  size_t max_pending_bytes = size_t{256} << 20;
  // An earlier session's, for a program that has kept sequence numbers from that one.
  Mark mark;
};

// A record's views are valid as long as its page's, and a copy of the record keeps an owned page alive.
struct Record {
  std::vector<std::string_view> also() const;

  uint64_t seq = 0;
  uint64_t time_ms = 0;  // Unix time, for information only.
  std::string_view tag;
  std::string_view id;
  std::string_view data;
  std::string_view packed_also;  // Each further tag, after a byte with its size.
  std::shared_ptr<const std::string> storage;
  bool batch_continues =
      false;  // With Read::batches: a later record of this scan is of the same atomic batch.
};

// A range of Records, in the order of reading.
class Page {
 public:
  class Iterator {
   public:
    const Record& operator*() const { return record_; }
    const Record* operator->() const { return &record_; }
    Iterator& operator++();
    bool operator==(std::default_sentinel_t) const { return ended_; }

   private:
    friend class Page;
    std::string_view rest_;
    Record record_;
    bool ended_ = false;
  };

  Page() = default;
  // `items` are `count` records in the wire format.
  Page(std::string_view items, size_t count) : items_(items), count_(count) {}

  Iterator begin() const;
  static std::default_sentinel_t end() { return {}; }
  size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  std::optional<Record> first() const;
  // The records in the wire format.
  std::string_view bytes() const { return items_; }
  // A copy that holds its own bytes.
  Page owned() const;

  uint64_t upto = 0;  // The snapshot.
  uint64_t next = 0;  // The next page's `after`, or going backward its `upto`.
  bool more = false;  // Forward: the snapshot has more. Backward: it may have.

 private:
  std::string_view items_;
  size_t count_ = 0;
  std::shared_ptr<const std::string> storage_;
};

enum class ErrorCode : uint8_t {
  kInvalid = 1,
  kTooLarge,
  kConflict,    // `seq` is the tag's actual last record.
  kIdReused,    // `seq` is the ID's first record.
  kTrimmed,     // `seq` is the first sequence number that is kept.
  kBeyondTail,  // `seq` is the tail.
  kUnauthenticated,
  kForbidden,
  kOverloaded,
  kUnavailable,  // Also when the timeout passes with no answer.
  kDiskFull,
  kRestored,  // The log lacks what this client has seen. It is final: drop old numbers, and make a new
              // client.
  kEnded,     // A signal came too late. `seq` is its workflow's result, or zero if the history is gone.
};

// What became of a failed append, trim or command. kNotApplied means that no attempt can have taken effect.
enum class Outcome : uint8_t { kNotApplied, kUnknown };

// The names used in JSON and messages, such as "id_reused" and "not_applied".
std::string_view name_of(ErrorCode code);
std::string_view name_of(Outcome outcome);

struct Error {
  ErrorCode code = ErrorCode::kUnavailable;
  Outcome outcome = Outcome::kNotApplied;
  bool retry = false;  // Whether the same request may succeed later.
  uint64_t seq = 0;
  std::string message;
  // If `if_last` didn't hold: all of the tag's records after it, oldest first. It holds its own bytes. It is
  // empty if they are many, some are gone, or the token may not read them.
  Page missing{};
};

// How `describe` ends if the outcome is unknown.
inline constexpr std::string_view kDoubt = " (it may or may not have taken effect)";

// One line for a person: the error's name, its message, and the outcome if that is unknown.
std::string describe(const Error& error);

// A value or an error. Asking for the one that it doesn't hold throws std::bad_variant_access.
template <class T>
class [[nodiscard]] Reply {
 public:
  Reply(T value) : state_(std::move(value)) {}
  Reply(Error error) : state_(std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }
  const T& operator*() const { return std::get<0>(state_); }
  const T* operator->() const { return &**this; }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

// Only for an engine's own HTTP server, which passes on its callers' requests.
struct Passed {
  std::chrono::steady_clock::time_point arrived_after;  // When the caller's socket was last seen empty.
  // The caller's own dates, if it gave any: a trim point, and for a release the tail.
  std::optional<uint64_t> since{};
  std::optional<uint64_t> upto{};
};

struct AskDate {
  Passed passed;
  std::optional<Milliseconds> timeout;
};

struct Date {
  uint64_t tail_before = 0;  // At a moment before the request arrived.
  uint64_t tail = 0;
  uint64_t trimmed_before = 0;
};

// What an append does to its home tag's hold, unless it is a duplicate. Trims and retention pass over the
// records that carry a held tag.
enum class Hold : uint8_t {
  kUnchanged,
  kHold,       // The records that the tag still has, this one, and all later ones.
  kRelease,    // They go with the trim that passes this record.
  kHoldIfNew,  // As kHold, if this is the tag's first record.
  // As kRelease, for those who run workflows. Only this may append `result` to a workflow's tag.
  kEndWorkflow,
};

// Requests hold views. They are copied before the call that takes them returns.
struct Append {
  std::string_view tag;
  std::string_view data;
  // Scoped by `tag`. If empty, one is drawn at random and kept across the client's own retries.
  std::string_view id;
  std::span<const std::string_view> also;
  // Append only if this is the last record that carries `tag`. Zero means that there is none.
  std::optional<uint64_t> if_last;
  std::optional<Milliseconds> timeout;
  std::optional<Passed> passed;
  Hold hold = Hold::kUnchanged;
};

// Records with one home tag: all or none are appended, and they are numbered in a row.
struct Batch {
  struct Entry {
    std::string_view data;
    std::string_view id;
    std::span<const std::string_view> also;
  };

  std::string_view tag;
  std::span<const Entry> entries;
  std::optional<uint64_t> if_last;
  std::optional<Milliseconds> timeout;
  Hold hold = Hold::kUnchanged;
  std::optional<Passed> passed{};
};

struct Appended {
  uint64_t seq = 0;  // For a batch, the first record's.
  // The record was there already. An earlier attempt of this very call may have put it there.
  bool duplicate = false;
};

// One of `count` parts of the log, numbered from 0. All the records of a home tag are in one, for good.
struct Share {
  // From text such as "0/4".
  static std::optional<Share> parse(std::string_view text);

  uint32_t index = 0;
  uint32_t count = 1;
};

// One page of the records in (after, upto].
struct Read {
  static Read latest(std::string_view tag = {}) { return {.tag = tag, .limit = 1, .backward = true}; }
  // The page is empty, and its `upto` is the last sequence number.
  static Read tail() { return {.limit = 0}; }
  static Read by_id(std::string_view tag, std::string_view id) {
    return {.tag = tag, .limit = 1, .id = id, .needs_id = true};
  }
  static Read by_seq(uint64_t seq) { return {.after = seq == 0 ? 0 : seq - 1, .upto = seq, .limit = 1}; }

  std::string_view tag{};  // Empty for the whole log.
  uint64_t after = 0;
  std::optional<uint64_t> upto{};  // Without it, the read sees every append acknowledged before it began.
  uint32_t limit = 1000;           // A page also ends at 100,000 records, or by about 4 MiB.
  bool backward = false;
  Milliseconds wait{0};                   // How long to wait for a record if there is none. Not with `upto`.
  std::string_view id{};                  // Only the record with this request ID, and `tag` as its home tag.
  std::optional<Milliseconds> timeout{};  // On top of `wait`.
  bool paged = false;     // It doesn't time out while its page is arriving, as suits a part of a long read.
  bool needs_id = false;  // An empty `id` is an error, and doesn't mean any record.

  // These are for the whole log. With a prefix or a share, a page may be empty though it has `more`.
  std::string_view prefix{};  // Only the records that carry a tag which begins with this.
  Share share{};
  bool batches = false;  // Fills in Record::batch_continues.

  // A tag's read fails if a forgetting may have taken records past `after`. With this, also if that is 0.
  bool follows = false;

  bool is_scan() const { return !prefix.empty() || share.index != 0 || share.count != 1 || batches; }
};

struct Trim {
  uint64_t before = 0;
  bool forget = false;  // Makes wholly trimmed tags new again, once `retention.ids` has passed.
  std::optional<Milliseconds> timeout;
  // The tail, which the call first reads if it is missing. `before` may be at most one more.
  std::optional<uint64_t> upto{};
};

// Ends a hold as if the tag's last record had released it. It succeeds also if the tag isn't held.
struct Release {
  std::string_view tag;
  std::optional<uint64_t> before;  // The hold goes on, and only the records below this are given up.
  // The tail, which the call first reads if it is missing. No later hold is ended.
  std::optional<uint64_t> upto;
  std::optional<Milliseconds> timeout;
};

// Erases the data of the records whose home tag this is, for good. It needs the admin right.
struct Erase {
  std::string_view tag;
  // The tail, which the call first reads if it is missing. No later record is erased, so
  // a repeat with the same one only tells how far the purge has got.
  std::optional<uint64_t> upto;
  std::optional<Milliseconds> timeout;
};

struct Erased {
  uint64_t upto = 0;
  bool purged = false;          // No storage node's disk has the data any more.
  std::string waiting_for;      // Otherwise, for a person.
  bool needs_operator = false;  // That won't end by itself.
};

// One page of the held tags that begin with `prefix`.
struct ListHeld {
  std::string_view prefix;
  std::string_view cursor;  // The page before's.
  std::optional<Milliseconds> timeout;
};

struct HeldTag {
  std::string tag;
  uint64_t first = 0;    // The oldest record that it keeps, or zero,
  uint64_t time_ms = 0;  // and its time.
  uint64_t records = 0;
  uint64_t bytes = 0;  // On one replica's disk.
};

// Tags come in no useful order, and a page may be empty.
struct HeldPage {
  std::vector<HeldTag> tags;
  std::string cursor;  // Empty after the last page.
};

// A request of the HTTP API (docs/http.md), over the client's own connection. It is retried as others are.
// Any but a GET gets a date, and an ID if it has none, so that neither a repeat nor a late attempt does harm.
struct ApiCall {
  // For the body of a transaction's commit. Any other has at most a record's size.
  static constexpr size_t kMaxCommitBytes = size_t{2304} << 10;

  std::string_view method;
  std::string_view target;  // The path and the query, without the parameters `timeout` and `wait`.
  std::string_view body{};
  std::string_view id{};  // The Idempotency-Key.
  Milliseconds wait{0};
  std::optional<Milliseconds> timeout{};  // On top of `wait`.
  bool is_passed = false;                 // Only for an engine that passes a caller's request on, as it came.
};

// A status of 400 or more comes as an Error.
struct ApiAnswer {
  unsigned status = 0;
  std::string body;
  uint64_t reach = 0;  // The body shows no later record.
};

}  // namespace metalog::client
