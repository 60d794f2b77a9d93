#include <cstdlib>
#include <fstream>

#include "common/base/text.h"
#include "fuzz.h"

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const char* corpus = std::getenv("METALOG_FUZZ_CORPUS");
  if (corpus == nullptr) return 0;
  size_t count = 0;
  for (const std::string& seed : metalog::fuzz::seeds())
    std::ofstream(metalog::text(corpus, "/seed-", count++)) << seed;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  metalog::fuzz::run({reinterpret_cast<const char*>(data), size});
  return 0;
}
