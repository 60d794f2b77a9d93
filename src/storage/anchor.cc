#include "storage/anchor.h"

#include <cerrno>

#include "actor/small_file.h"

namespace metalog::storage {
namespace {

constexpr const char* kName = "anchor";
constexpr Duration kSaveInterval = 1s;

FileFormat format_of(const Env& env) {
  return {.magic = 0x434e414d /* "MANC" */, .version = 1, .cluster = env.cluster};
}

}  // namespace

Anchor::Anchor(Env& env) : env_(env) {
  const auto content = read_small_file(env.disk(), kName, format_of(env));
  if (content) {
    saved_ = decode<Point>(*content).value_or(Point{});
  } else if (content.failure().error_number == EPROTO) {
    foreign_ = content.failure().message;
  }
}

std::optional<std::string> Anchor::objection(const State& state, bool current) const {
  if (foreign_) return foreign_;
  if (saved_.origin == 0 || state.origin() == 0) return std::nullopt;
  if (state.origin() != saved_.origin) {
    return "the sequencers have founded a new metalog, and this disk belongs to the one before: restore "
           "their disks";
  }
  if (!current || state.tail() >= saved_.tail) return std::nullopt;
  return text("the sequencers' metalog ends at record ", state.tail(), ", but this disk has seen record ",
              saved_.tail, ": most of their disks must be old copies");
}

Time Anchor::poll(const State& state) {
  const Point point{state.origin(), state.tail()};
  if (saving_ || point == saved_) return kNever;
  if (env_.now < save_at_) return save_at_;
  saving_ = true;
  save_at_ = env_.now + kSaveInterval;
  auto status = std::make_shared<Status>();
  env_.disk().start_job([&disk = env_.disk(), format = format_of(env_), point,
                         status] { *status = replace_small_file(disk, kName, format, encoded(point)); },
                        [this, point, status] {
                          saving_ = false;
                          if (*status) saved_ = point;
                        });
  return kNever;
}

}  // namespace metalog::storage
