// Two hosts back up into one network folder, whose locks don't keep them apart.
#include "backup/rig.h"
#include "server/backup/folder.h"

namespace metalog::sim {
namespace {

using backup::Manifest;

// It lets something else happen just before one of its calls.
class PausingDisk final : public Disk {
 public:
  PausingDisk(Disk& disk, size_t calls_before, std::function<void()> meanwhile)
      : disk_(disk), calls_before_(calls_before), meanwhile_(std::move(meanwhile)) {}

  bool has_paused() const { return calls_ > calls_before_; }

  Result<std::shared_ptr<File>> open(const std::string& name, OpenMode mode) override {
    return call().open(name, mode);
  }
  Result<std::vector<std::string>> list() override { return call().list(); }
  Status rename(const std::string& from, const std::string& to) override { return call().rename(from, to); }
  Status remove(const std::string& name) override { return call().remove(name); }
  Status sync_folder() override { return call().sync_folder(); }
  Result<uint64_t> free_bytes() override { return call().free_bytes(); }
  void start_job(std::function<void()> job, std::function<void()> done) override {
    call().start_job(job, done);
  }

 private:
  Disk& call() {
    if (calls_++ == calls_before_) meanwhile_();
    return disk_;
  }

  Disk& disk_;
  const size_t calls_before_;
  const std::function<void()> meanwhile_;
  size_t calls_ = 0;
};

// What a backup does to its folder, with empty pieces. It replaces some of those that it began with.
class Writer {
 public:
  static constexpr size_t kSteps = 7;

  Writer(Disk& disk, uint64_t id, bool resumes)
      : disk_(disk), folder_(disk, id), next_piece_(id), resumes_(resumes) {}

  void run(size_t steps = kSteps) {
    for (; done_ < steps && status; ++done_) status = step();
  }

  Status status;

 private:
  Status step() {
    switch (done_) {
      case 0:
        return folder_.take_over();
      case 1:
        resumes_ &= folder_.unfinished().has_value();
        manifest_ = resumes_ ? *folder_.unfinished() : *folder_.finished();
        return resumes_ ? folder_.remove_unnamed_pieces() : folder_.drop_unfinished();
      case 2:
      case 4:
        return replace_piece(done_ / 4);
      case 3:
      case 5:
        return folder_.save_unfinished(manifest_);
      default:
        return folder_.finish(manifest_);
    }
  }

  Status replace_piece(size_t more) {
    for (size_t number = 0; number <= more; ++number) {
      backup::Piece& piece = manifest_.shards[0].log.at(number);
      piece.id = ++next_piece_;
      if (const auto file = disk_.open(piece.name(0), {.create = true}); !file) return file.failure();
    }
    return {};
  }

  Disk& disk_;
  backup::Folder folder_;
  uint64_t next_piece_;
  bool resumes_;
  size_t done_ = 0;
  Manifest manifest_;
};

class TwoBackups : public testing::Test, public Rig {
 protected:
  void expect_whole(Disk& disk) {
    const Result<Manifest> finished = backup::read_finished(disk);
    ASSERT_TRUE(finished) << finished.failure().message;
    for (const backup::Piece& piece : finished->shards[0].log) EXPECT_TRUE(disk.open(piece.name(0), {}));
  }

  World world{1, cluster.world().cluster()};
  SimDisk& shared = world.add_host("shared", make_address(Role::kEngine, 1)).disk();
};

TEST_F(TwoBackups, LeaveAWholeOneWhereverTheFirstPauses) {
  append(cluster.tag_on(0), 30, 1000);
  back_up();
  shared.restore(folder().backup());
  Writer(shared, 1000, false).run(4);
  const Folder interrupted = shared.backup();

  size_t refused = 0;
  for (const bool resumes : {false, true}) {
    for (size_t steps = 1; steps <= Writer::kSteps; ++steps) {
      for (size_t calls = 0; !HasFailure(); ++calls) {
        SCOPED_TRACE(text("after ", calls, " calls, the second takes ", steps, " steps"));
        shared.restore(interrupted);
        Writer second(shared, 3000, true);
        PausingDisk pausing(shared, calls, [&] { second.run(steps); });
        Writer first(pausing, 2000, resumes);
        first.run();
        if (!pausing.has_paused()) break;
        expect_whole(shared);
        second.run();
        expect_whole(shared);
        EXPECT_TRUE(first.status || second.status);
        refused += !first.status && first.status.failure().message.starts_with("another backup has taken");
      }
    }
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace metalog::sim
