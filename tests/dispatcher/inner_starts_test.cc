// A workflow's start of a tag that has lost records. An error that names a record says that it has never run.
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

class InnerStarts : public Undispatched {
 protected:
  // The index then drops what has been forgotten.
  void let_indexes_merge() {
    cluster.run_for(35s);
    for (int i = 0; i < 3000; ++i) append({.tag = filler, .data = "{}", .id = text(i)});
    cluster.run_for(35s);
  }
  client::Error refusal_of_start() {
    const Bytes parent = "ship/order";
    const std::array<client::Batch::Entry, 2> entries{
        {{"{}", "input"}, {"{}", wire::kStartId, {&parent, 1}}}};
    return await<client::Appended>([&](WireLog& log, auto done) {
             log.append({.tag = tag, .entries = entries, .hold = client::Hold::kHold}, done);
           })
        .error();
  }

  const std::string tag = cluster.tag_on(0, "ship/welcome");
  const std::string filler = cluster.tag_on(0, "filler");
};

TEST_F(InnerStarts, ATagThatHasRunIsNotCalledNewThoughOnlyAHoldKeptItThroughAForgetting) {
  append({.tag = tag, .data = "{}", .id = "input"});
  append({.tag = tag, .data = "{}", .id = "result"});
  append({.tag = tag, .data = "{}", .id = "audit", .hold = client::Hold::kHold});
  trim_all(true);
  let_indexes_merge();
  release(tag);
  trim_all();
  cluster.run_for(35s);
  const client::Error refusal = refusal_of_start();
  EXPECT_EQ(refusal.code, client::ErrorCode::kEnded);
  EXPECT_EQ(refusal.seq, 0);
}

}  // namespace
}  // namespace metalog::sim
