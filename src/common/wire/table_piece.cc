#include "common/wire/table_piece.h"

namespace metalog::dispatcher::table_piece {
namespace {

bool skip_to_origin(Bytes& piece) {
  RowEnd end;
  RowTraits traits;
  if (!take(piece, end) || !take(piece, traits)) return false;
  for (uint32_t label = 0; traits.labels > 0; --traits.labels) {
    if (!take(piece, label)) return false;
  }
  return true;
}

}  // namespace

bool take_header(Bytes& piece, PieceHeader& header) {
  const uint8_t& version = header.start.version;
  return take(piece, header.start) &&
         (version == 1 || (version > 1 && version <= kVersionWithDepartures && take(piece, header.end)));
}

Buffer without_origins(Bytes piece) {
  Buffer shown;
  Bytes rest = piece;
  PieceHeader header;
  if (!take_header(rest, header)) return {};
  while (header.start.version >= kVersionWithDepartures && !rest.empty()) {
    RowStart row;
    if (!take(rest, row)) return {};
    if (row.phase == Phase::kEnded) continue;
    if (!skip_to_origin(rest)) return {};
    shown.append(piece.substr(0, piece.size() - rest.size()));
    if (RowOrigin origin; !take(rest, origin)) return {};
    encode(shown, RowOrigin());
    piece = rest;
  }
  shown.append(piece);
  return shown;
}

}  // namespace metalog::dispatcher::table_piece
