#include "server/objects/line.h"

#include <algorithm>
#include <charconv>

namespace metalog::objects {
namespace {

constexpr char kTicketStart = '\xff';

uint64_t ticket_in(Bytes place) {
  uint64_t ticket = 0;
  if (place.starts_with(kTicketStart)) std::from_chars(place.begin() + 1, place.end(), ticket);
  return ticket;
}

}  // namespace

Bytes Line::id_in(Bytes place) {
  return place.starts_with(kTicketStart) ? place.substr(place.find(' ') + 1) : place;
}

uint64_t Line::ticket_for(Bytes id, uint64_t least) const {
  for (const std::string& place : places_) {
    if (id_in(place) == id) return ticket_in(place);
    least = std::max(least, ticket_in(place));
  }
  return least + 1;
}

void Line::join(Bytes id, uint64_t ticket) {
  if (places_.size() >= kMostPlaces && ticket_in(places_.back()) <= ticket) return;
  if (std::ranges::find(places_, id, id_in) != places_.end()) return;
  const auto next = std::ranges::find_if(places_, [&](Bytes place) { return ticket_in(place) > ticket; });
  places_.insert(next, kTicketStart + std::to_string(ticket) + ' ' + std::string(id));
  if (places_.size() > kMostPlaces) places_.pop_back();
}

void Line::leave(Bytes id) {
  std::erase_if(places_, [&](Bytes place) { return id_in(place) == id; });
}

}  // namespace metalog::objects
