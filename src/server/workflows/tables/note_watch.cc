#include "server/workflows/tables/note_watch.h"

namespace metalog::dispatcher {

NoteWatch::NoteWatch(Context& context, const std::vector<std::string>& note_tags)
    : context_(context), next_(context.random.below(note_tags.size())) {
  for (const std::string& tag : note_tags) {
    if (!tag.empty()) watched_.push_back({tag});
  }
}

void NoteWatch::look(size_t most, uint64_t tail) {
  for (size_t left = std::min(most, watched_.size()); left > 0; --left) {
    Watched& watched = watched_[next_++ % watched_.size()];
    if (watched.upto >= tail || std::exchange(watched.reading, true)) continue;
    context_.log.read({.tag = watched.tag, .after = watched.upto, .limit = 1, .backward = true},
                      [this, &watched](const Reply<client::Page>& page) {
                        watched.reading = false;
                        if (!page && page.error().code != ErrorCode::kTrimmed) return;
                        watched.upto = page ? page->upto : page.error().seq - 1;
                        // The newest is erased or trimmed, and lies below where reading goes on.
                        if (!page) newest_ = std::max(newest_, watched.upto);
                        if (page && !page->empty()) newest_ = std::max(newest_, page->first()->seq);
                      });
  }
}

}  // namespace metalog::dispatcher
