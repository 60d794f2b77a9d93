#include "client/dating.h"

#include "client/answers.h"
#include "common/base/text.h"

namespace metalog::client {
namespace {

// Calls `start` with the date, or `done` with an error. The multiplexer outlives its callbacks.
template <class Call, class T>
void with_date(Multiplexer& multiplexer, const Call& call, const Callback<T>& done, auto start) {
  if (call.upto) return start(*call.upto);
  multiplexer.start(TailBeforeChange{call.timeout}, Callback<Page>([start, done](const Reply<Page>& page) {
                      page ? start(page->upto) : done(page.error());
                    }));
}

}  // namespace

// A trim's point is its own date, once that is known not to lie past the tail.
void start_dated(Multiplexer& multiplexer, const Trim& trim, const Callback<std::string>& done) {
  with_date(multiplexer, trim, done, [&multiplexer, trim, done](uint64_t upto) {
    if (trim.before == 0 || trim.before - 1 <= upto) return multiplexer.start(trim, done);
    multiplexer.refuse({.code = ErrorCode::kBeyondTail,
                        .seq = upto,
                        .message = text("`before` is ", trim.before, ", but the log ends at ", upto)},
                       done);
  });
}

void start_dated(Multiplexer& multiplexer, const Release& release, const Callback<std::string>& done) {
  with_date(multiplexer, release, done,
            [&multiplexer, tag = std::string(release.tag), release, done](uint64_t upto) {
              multiplexer.start(Release{tag, release.before, upto, release.timeout}, done);
            });
}

void start_dated(Multiplexer& multiplexer, const Erase& erase, const Callback<Erased>& done) {
  with_date(multiplexer, erase, done,
            [&multiplexer, tag = std::string(erase.tag), timeout = erase.timeout, done](uint64_t upto) {
              multiplexer.start(Erase{tag, upto, timeout},
                                Callback<std::string>([done, upto](const Reply<std::string>& result) {
                                  done(erased_of(result, upto));
                                }));
            });
}

}  // namespace metalog::client
