#include "server/storage/replica/context.h"

#include "server/storage/pages/page_store.h"

namespace metalog::storage {

uint64_t Context::loads_finished() const {
  return log.loads_finished() + index.loads_finished() + held_disk.loads_finished() +
         page_store.loads_finished();
}

}  // namespace metalog::storage
