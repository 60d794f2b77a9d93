#include "cli/restore_source.h"

#include <absl/time/time.h>

#include <filesystem>

#include "cli/validators.h"
#include "cli/workflow_report.h"
#include "server/backup/pieces.h"
#include "server/node/restore_folders.h"

namespace metalog::cli {
namespace {

namespace fs = std::filesystem;

class FolderSource final : public RestoreSource {
 public:
  static Result<std::unique_ptr<RestoreSource>> open(const std::string& path) {
    auto folder = RealDisk::for_reading(path);
    if (!folder) return folder.failure();
    Result<backup::Manifest> manifest = backup::read_finished(**folder);
    if (!manifest) return Failure{path + ": " + manifest.failure().message};
    if (!backup::read_manifest(**folder, backup::kManifestName))
      std::cerr << "metalog: the backup's manifest is damaged, so its spare copy is used\n";
    if ((*folder)->open(backup::kUnfinishedName, {}))
      std::cerr << "metalog: a later backup into this folder is unfinished, so the one before it is used\n";
    return std::unique_ptr<RestoreSource>(
        std::make_unique<FolderSource>(std::move(*folder), std::move(*manifest)));
  }

  FolderSource(std::unique_ptr<RealDisk> folder, backup::Manifest manifest)
      : folder_(std::move(folder)), manifest_(std::move(manifest)) {}

  const backup::Manifest& manifest() const override { return manifest_; }

  Status check(ProgressLine& line) override {
    const uint64_t total = manifest_.size_bytes();
    uint64_t done = 0;
    for (ShardId shard = 0; shard < manifest_.state.shard_count(); ++shard) {
      for (backup::ShardReader reader(*folder_, manifest_, shard); !reader.done();) {
        if (Status status = reader.advance(); !status) return status;
        done += reader.chunk_bytes();
        line.show(done, total, in_mebibytes(done) + " checked");
      }
    }
    return {};
  }

  Result<Disk*> fetch(const std::function<bool(ShardId)>& /*is_wanted*/, const std::string& /*scratch*/,
                      const std::string& /*own_name*/, ProgressLine& /*line*/) override {
    return folder_.get();
  }

  // Readers take no lock, so that a backup which hangs can't keep a restore waiting.
  Failure explain(const Failure& failure) const override {
    if (failure.error_number != EBADMSG) return failure;
    const Result<backup::Manifest> now = backup::read_finished(*folder_);
    if (!now || backup::encode_manifest(*now) == backup::encode_manifest(manifest_)) return failure;
    return {"a newer backup has replaced the one that was being read. Nothing was changed: run this again"};
  }

 private:
  const std::unique_ptr<RealDisk> folder_;
  const backup::Manifest manifest_;
};

class BucketSource final : public RestoreSource {
 public:
  BucketSource(std::unique_ptr<backup::Bucket> bucket, backup::Restorable point, PointFlags flags)
      : bucket_(std::move(bucket)), point_(std::move(point)), flags_(std::move(flags)) {}
  ~BucketSource() override {
    std::error_code ignored;
    if (folder_) fs::remove_all(path_, ignored);
  }

  const backup::Manifest& manifest() const override { return manifest_; }

  Status check(ProgressLine& line) override {
    if (Status read = download(
            nullptr, [](ShardId) { return true; }, line);
        !read)
      return read;
    backup::OldMetalogs old(manifest_, 0, unix_time_ms());
    return add_later_history(old);
  }

  Result<Disk*> fetch(const std::function<bool(ShardId)>& is_wanted, const std::string& scratch,
                      const std::string& own_name, ProgressLine& line) override {
    // Hosts may name one mounted folder, whose locks don't part them.
    path_ = flags_.scratch.empty() ? fs::path(scratch) / kDownloadFolder
                                   : fs::path(flags_.scratch) / text(kDownloadFolder, '-', own_name);
    auto folder = empty_download_folder(path_);
    if (!folder) return folder.failure();
    folder_ = std::move(*folder);
    const Status read = download(folder_.get(), is_wanted, line);
    if (read) return folder_.get();
    if (read.failure().error_number != ENOSPC) return read.failure();
    return Failure{read.failure().message + ". Name a folder with room for the download with --scratch"};
  }

  Status add_later_history(backup::OldMetalogs& old) const override {
    point_.add_later_history(old, unix_time_ms());
    const bool strands = old.folders_with_stranded_erasures().contains(backup::kBucketsList);
    old.forget_stranded(backup::kBucketsList);
    if (flags_.despite_erasures || (!strands && !point_.has_lost_erasures())) return {};
    return Failure{text(
        "this could bring erased data back, so nothing was changed here. ",
        strands ? "Tags were erased after an earlier point had been restored, and those erasures can't be "
                  "applied to this one. Choose a point up to that one, or one since its restore"
                : "The backup's list of erasures is damaged",
        ". If you need this point, add --despite-erasures, and before any client connects, erase again every "
        "tag that was erased while the backup ran")};
  }

  std::string flags_to_join() const override { return " --point " + point_.id().name(); }

  std::string describe_erasures() const override {
    if (flags_.despite_erasures)
      return "Erased data may be back: erase again every tag that was erased while the backup ran.\n";
    if (point_.has_missed_erasures())
      return "The backup was interrupted after this point, and missed erasures meanwhile. Erase those tags "
             "again.\n";
    return text("The backup lists the erasures up to ", format_time(point_.listed_until_ms()),
                ". Erase again any tag that was erased later.\n");
  }

 private:
  Status download(Disk* folder, const std::function<bool(ShardId)>& is_wanted, ProgressLine& line) {
    const auto show = [&](uint64_t done, uint64_t total) {
      line.show(done, total, text(done, " objects read"));
    };
    Result<backup::Manifest> manifest = point_.download({folder, is_wanted, show});
    if (!manifest) return manifest.failure();
    manifest_.shards = std::move(manifest->shards);
    manifest_.erased_tags = std::move(manifest->erased_tags);
    return {};
  }

  const std::unique_ptr<backup::Bucket> bucket_;
  const backup::Restorable point_;
  const PointFlags flags_;
  backup::Manifest manifest_ = point_.outline();
  std::string path_;
  std::unique_ptr<RealDisk> folder_;
};

std::optional<uint64_t> parse_moment(const std::string& written) {
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, written, &time, nullptr))
    return std::max<int64_t>(absl::ToUnixMillis(time), 0);
  const Result<uint64_t> ago_ns = parse_quantity(written, Unit::kNanoseconds);
  if (!ago_ns) return std::nullopt;
  const uint64_t now_ms = unix_time_ms();
  return now_ms - std::min(now_ms, *ago_ns / 1'000'000);
}

std::optional<backup::PointId> parse_point(Bytes written) {
  backup::PointId id;
  const char* dot = std::from_chars(written.begin(), written.end(), id.life).ptr;
  if (dot != written.end()) std::from_chars(dot + 1, written.end(), id.index.value);
  return id.name() == written ? std::optional(id) : std::nullopt;
}

}  // namespace

void add_place_options(CLI::App& command, BucketPlace& place) {
  command.add_option("place", place.url, "Where the backup is kept: a folder, or s3://BUCKET/PREFIX")
      ->check(flaw_of_place)
      ->required()
      ->check(not_empty());
  command
      .add_option("--s3-endpoint", place.endpoint, "The URL of a store other than AWS (Env:AWS_ENDPOINT_URL)")
      ->check(flaw_of_s3_endpoint)
      ->check(not_empty());
  command.add_option("--s3-region", place.region, "The bucket's region (Env:AWS_REGION)")
      ->check(flaw_of_s3_region)
      ->check(not_empty());
}

void PointFlags::add_to(CLI::App& command) {
  CLI::App& group = *command.add_option_group("A continuous backup");
  const auto take_time = [this](const std::string& value) {
    choice.time_ms = parse_moment(value);
    if (!choice.time_ms)
      throw CLI::ValidationError(
          "--at",
          text("'", value, "' is neither a time such as 2027-01-31T14:05:00Z, nor an age such as 10m"));
  };
  const auto take_point = [this](const std::string& value) {
    choice.id = parse_point(value);
    if (!choice.id)
      throw CLI::ValidationError("--point", text("'", value, "' is not a point such as 1.52713"));
  };
  auto* at =
      group
          .add_option_function<std::string>(
              "--at", take_time, "The newest point that is no later than this time, or at least so old")
          ->type_name("TIME");
  auto* upto = group
                   .add_option_function<uint64_t>(
                       "--upto", [this](uint64_t seq) { choice.upto = SeqNum(seq); },
                       "The newest point that has no later record")
                   ->transform(whole_number())
                   ->excludes(at);
  group
      .add_option_function<std::string>(
          "--point", take_point, "The point that another host has restored, or that a refusal has named")
      ->type_name("POINT")
      ->excludes(at, upto);
  group
      .add_option("--scratch", scratch, "A folder with room for the download (default: beside the new data)")
      ->check(no_url())
      ->check(not_empty());
  group.add_flag("--despite-erasures", despite_erasures,
                 "Restores a point even if erased data may come back");
}

Result<std::unique_ptr<RestoreSource>> RestoreSource::open(const BucketPlace& place,
                                                           const PointFlags& flags) {
  std::error_code ignored;
  if (!place.is_s3() && !fs::is_directory(fs::path(place.url) / backup::kLivesFolder, ignored)) {
    auto folder = FolderSource::open(place.url);
    if (!folder || !flags.is_set()) return folder;
    return Failure{
        place.url +
        " holds a single backup, with no points to choose from. `metalog backup --follow` makes those"};
  }
  auto bucket = open_bucket(place);
  if (!bucket) return bucket.failure();
  Result<backup::Restorable> point = backup::Restorable::find(**bucket, flags.choice);
  if (!point) return Failure{text("can't restore from ", place.url, ": ", point.failure().message)};
  std::cout << "The backup's points go from " << format_time(point->oldest_ms()) << " to "
            << format_time(point->newest_ms()) << ". This is point " << point->id().name() << ", of "
            << format_time(point->time_ms()) << '.' << std::endl;
  return std::unique_ptr<RestoreSource>(
      std::make_unique<BucketSource>(std::move(*bucket), std::move(*point), flags));
}

}  // namespace metalog::cli
