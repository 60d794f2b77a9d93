// What the engine does for one token's transactions with its own secret.
#pragma once

#include "common/base/buffer.h"

namespace metalog::objects {

class Notary {
 public:
  virtual ~Notary() = default;

  virtual bool token_may_append(Bytes tag) const = 0;
  // Only the cluster's engines can make this number.
  virtual uint64_t seal(Bytes statement) const = 0;
  virtual bool has_sealed(Bytes statement, uint64_t seal) const = 0;
};

}  // namespace metalog::objects
