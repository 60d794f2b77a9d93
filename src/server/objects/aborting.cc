#include "server/objects/aborting.h"

#include <bit>
#include <charconv>

#include "common/base/text.h"
#include "common/security/secret.h"
#include "server/objects/limits.h"

namespace metalog::objects {
namespace {

// A mark's ID is $mark/SEAL-NONCE.
std::string statement_of(Bytes home, uint64_t home_last, Bytes nonce) {
  return text(home_last, ' ', home.size(), ' ', home, nonce);
}

// In a cluster without tokens, everyone has every right.
bool is_proved(const World& world, const Offer& offer) {
  if (!world.notary) return true;
  const Bytes id = offer.mark.id;
  if (!id.starts_with(kMarkKind)) return false;
  uint64_t seal = 0;
  const Bytes nonce(std::from_chars(id.begin() + kMarkKind.size(), id.end(), seal).ptr, id.end());
  return world.notary->has_sealed(statement_of(offer.mark.home, offer.home_last, nonce), seal);
}

// It may still be real: of release 0.4.0, or sealed with a secret that has been retired. So the caller fences
// the home with its own rights, but only a key, whose users never see that record.
Task<Reply<Done>> rule_out_unproved(World& world, const Offer& offer) {
  // A transaction gives its home a record before it makes any offer.
  if (offer.home_last == 0 || fault_in_name(offer.mark.home)) co_return Done();
  Cell home(world, kStateKind, offer.mark.home);
  const Reply<Snapshot> snapshot = co_await home.look();
  if (failed_with(snapshot, ErrorCode::kInvalid)) co_return Done();
  if (!snapshot) co_return snapshot.error();
  if (!snapshot->is_lost && snapshot->last != offer.home_last) co_return Done();
  if (snapshot->seq == 0) co_return invalid(text("first change or clear the key '", home.tag(), "'"));
  co_return co_await home.fence(offer.home_last);
}

}  // namespace

bool may_append(const Cell& cell) {
  return !cell.world().notary || cell.world().notary->token_may_append(cell.tag());
}

Companion sealed_mark(const Cell& home, uint64_t home_last) {
  const World& world = home.world();
  if (!world.notary) return home.new_mark();
  const std::string nonce = text('-', world.timers.random.next());
  return {text(kMarkKind, world.notary->seal(statement_of(home.tag(), home_last, nonce)), nonce), ""};
}

std::string stamp_for(const ObjectTerms& terms, Bytes home, uint64_t home_last) {
  if (!terms.is_set) return "";
  const auto key = std::bit_cast<metalog::Key>(std::array<StampKey, 2>{terms.stamp_key});
  return text(std::bit_cast<std::array<uint64_t, 4>>(sign(key, statement_of(home, home_last, "")))[0]);
}

Task<Reply<Done>> rule_out_commit(World& world, const Offer& offer, uint64_t seq) {
  const ObjectTerms terms = world.object_terms();
  if (terms.is_set && seq > terms.stamped_after.value &&
      offer.stamp != stamp_for(terms, offer.mark.home, offer.home_last))
    co_return Done();
  if (!is_proved(world, offer)) co_return co_await rule_out_unproved(world, offer);
  World engines = world.as_engine();
  Cell home(engines, kStateKind, offer.mark.home);
  co_return co_await home.fence(offer.home_last);
}

}  // namespace metalog::objects
