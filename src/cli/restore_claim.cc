#include "cli/restore_claim.h"

#include <cerrno>

namespace metalog::cli {
namespace {

constexpr const char* kWithoutThePlace =
    ". To restore without that place, take [backup] out of the file. Once it works again, put that back, and "
    "run `metalog backup PLACE --take-over`";

}  // namespace

Status RestoreClaim::run(const backup::OldMetalogs& old, bool writes) const {
  if (place_.url.empty()) return {};
  const auto bucket = open_bucket(place_);
  Status status = bucket ? try_once(**bucket, old, writes) : bucket.failure();
  while (bucket && !status && status.failure().error_number == EEXIST)
    status = try_once(**bucket, old, writes);
  if (status) return {};
  return Failure{text("the restored cluster can't back itself up to ", place_.url, ": ",
                      status.failure().message,
                      status.failure().error_number == ECANCELED ? "" : kWithoutThePlace)};
}

Status RestoreClaim::try_once(backup::Bucket& bucket, const backup::OldMetalogs& old, bool writes) const {
  using Kind = backup::Claim::Kind;
  const Result<backup::Place> place = backup::read_place(bucket);
  if (!place) return place.failure();
  // The copiers claim an empty place by themselves, and refuse another cluster's.
  if (place->newest_life() == nullptr || !place->is_of(cluster_, restored_.origin()) ||
      place->steps.row == restored_.incarnations().current())
    return {};
  if (leave_ == Leave::kTakesOver || place->may_pass_to_restore(old.ends()))
    return writes
               ? claim(bucket, *place, restored_, leave_ == Leave::kTakesOver ? Kind::kGiven : Kind::kTaken)
               : Status();
  if (leave_ == Leave::kJoins) return {};
  return Failure{
      text(place->steps.is_disputed
               ? "two copies of the cluster have laid claim to that"
               : "no sequencer's folder here has all that was backed up there, so the "
                 "original may still run. On its own hosts, begin on the one that was stopped last",
           ". If this cluster replaces the original, add --take-over. For a drill, take [backup] "
           "out of its file"),
      ECANCELED};
}

}  // namespace metalog::cli
