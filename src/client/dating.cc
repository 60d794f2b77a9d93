#include "client/dating.h"

#include "client/answers.h"
#include "common/base/text.h"

namespace metalog::client {
namespace {

// Calls `start` with the date, or `done` with an error. The multiplexer outlives its callbacks.
template <class Call, class T>
void with_date(Multiplexer& multiplexer, const Call& call, std::optional<uint64_t> before,
               const Callback<T>& done, auto start) {
  const auto go_on = [&multiplexer, before, done, start, is_given = call.upto.has_value()](uint64_t upto) {
    if (!before || *before == 0 || *before - 1 <= upto) return start(upto);
    // A caller's own `upto` may be long past, and says nothing of where the log ends.
    multiplexer.refuse(
        {.code = is_given ? ErrorCode::kInvalid : ErrorCode::kBeyondTail,
         .seq = is_given ? 0 : upto,
         .message =
             text("`before` is ", *before, is_given ? ", but `upto` is " : ", but the log ends at ", upto)},
        Callback<std::string>([done](const Reply<std::string>& reply) { done(reply.error()); }));
  };
  if (call.upto) return go_on(*call.upto);
  multiplexer.start(Read{.limit = 0, .timeout = call.timeout},
                    Callback<Page>([go_on, done](const Reply<Page>& page) {
                      page ? go_on(page->upto) : done(page.error());
                    }));
}

}  // namespace

void start_dated(Multiplexer& multiplexer, const Trim& trim, const Callback<std::string>& done) {
  with_date(multiplexer, trim, trim.before, done,
            [&multiplexer, trim, done](uint64_t /*upto*/) { multiplexer.start(trim, done); });
}

void start_dated(Multiplexer& multiplexer, const Release& release, const Callback<std::string>& done) {
  with_date(multiplexer, release, release.before, done,
            [&multiplexer, tag = std::string(release.tag), release, done](uint64_t upto) {
              multiplexer.start(Release{tag, release.before, upto, release.timeout}, done);
            });
}

void start_dated(Multiplexer& multiplexer, const Erase& erase, const Callback<Erased>& done) {
  with_date(multiplexer, erase, std::nullopt, done,
            [&multiplexer, tag = std::string(erase.tag), timeout = erase.timeout, done](uint64_t upto) {
              multiplexer.start(Erase{tag, upto, timeout},
                                Callback<std::string>([done, upto](const Reply<std::string>& result) {
                                  done(erased_of(result, upto));
                                }));
            });
}

}  // namespace metalog::client
