#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "common/base/check.h"

namespace metalog {

// A fresh folder, which goes when this does.
struct ScratchFolder {
  ScratchFolder() { CHECK(mkdtemp(path.data()) != nullptr); }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path); }

  std::string path = testing::TempDir() + "metalog-XXXXXX";
};

}  // namespace metalog
