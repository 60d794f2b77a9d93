#include "checker/recording/channel.h"

#include <filesystem>

#include "checker/history/missing.h"
#include "client/request.h"

namespace metalog::recording {
namespace {

wire::Appended wire_form(const client::Appended& appended) {
  return {.seq = SeqNum(appended.seq), .duplicate = appended.duplicate};
}

wire::Page wire_form(const client::Page& page) {
  return {.upto = SeqNum(page.upto), .next = SeqNum(page.next), .more = page.more, .items = page.bytes()};
}

wire::Done wire_form(const std::string& result) { return {.result = result}; }

wire::Error wire_form(const client::Error& error) {
  return {.code = static_cast<wire::ErrorCode>(error.code),
          .maybe_applied = error.outcome == client::Outcome::kUnknown,
          .retry = error.retry,
          .seq = SeqNum(error.seq)};
}

template <class WireRequest, class Operation, class T>
client::Callback<T> recorded(HistoryFile& history, std::string_view via, const Operation& operation,
                             client::Callback<T> done) {
  auto request = std::make_shared<client::Request>();
  if (prepare(operation, *request)) return done;  // It won't be sent.
  return [&history, via, request, done = std::move(done),
          start = HistoryFile::now()](const client::Reply<T>& reply) {
    // A releasing append begins as any other does. The tail that a call has read is the client's own affair.
    WireRequest sent;
    Bytes body = request->message.view().substr(kMessageHeaderBytes);
    CHECK(take(body, sent));
    if constexpr (std::is_same_v<WireRequest, wire::Release>) {
      if (request->needs_tail) sent.upto.reset();
    }
    reply ? history.add(start, via, sent, wire_form(*reply))
          : history.add(start, via, sent, wire_form(reply.error()));
    if constexpr (std::is_same_v<WireRequest, wire::DatedAppend>) {
      if (!reply && !reply.error().missing.empty()) {
        const history::MissingRecords missing(sent, SeqNum(reply.error().seq), reply.error().missing.bytes());
        history.add(start, via, missing.read, missing.page);
      }
    }
    done(reply);
  };
}

}  // namespace

HistoryFile::HistoryFile(std::string path, bool partial, uint64_t sample)
    : path_(std::move(path)), sample_(sample) {
  std::error_code ignored;  // The first write reports a path that can't be used.
  std::filesystem::resize_file(path_, 0, ignored);
  if (partial || sample > 1) recorder_.partial();
}

uint64_t HistoryFile::now() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

void HistoryFile::flush() {
  if (status_) status_ = recorder_.move_to(path_);
  if (!status_) recorder_ = {};
}

Status HistoryFile::finish() {
  flush();
  return status_;
}

void Channel::append(const client::Append& append, client::Callback<client::Appended> done) {
  if (records(append.tag)) done = recorded<wire::DatedAppend>(*history_, via_, append, std::move(done));
  session_.append(append, std::move(done));
}

void Channel::append(const client::Batch& batch, client::Callback<client::Appended> done) {
  if (records(batch.tag)) done = recorded<wire::DatedAppend>(*history_, via_, batch, std::move(done));
  session_.append(batch, std::move(done));
}

void Channel::read(const client::Read& read, client::Callback<client::Page> done) {
  if (records(read.tag)) {
    done = read.is_scan() ? recorded<wire::Scan>(*history_, via_, read, std::move(done))
                          : recorded<wire::Read>(*history_, via_, read, std::move(done));
  }
  client::Read plain = read;
  plain.follows = false;  // As it is recorded.
  session_.read(plain, std::move(done));
}

void Channel::release(const client::Release& release, client::Callback<std::string> done) {
  if (records(release.tag)) done = recorded<wire::Release>(*history_, via_, release, std::move(done));
  session_.release(release, done);
}

void Channel::erase(const client::Erase& erase) {
  const wire::EraseCommand command{std::string(erase.tag), SeqNum(erase.upto.value())};
  session_.erase(erase,
                 [this, command, start = HistoryFile::now()](const client::Reply<client::Erased>& reply) {
                   if (!records(command.tag)) return;
                   reply ? history_->add(start, via_, command, wire::Done())
                         : history_->add(start, via_, command, wire_form(reply.error()));
                 });
}

void Channel::trim(const client::Trim& trim, client::Callback<std::string> done) {
  if (history_ != nullptr) done = recorded<wire::Trim>(*history_, via_, trim, std::move(done));
  session_.trim(trim, done);
}

}  // namespace metalog::recording
