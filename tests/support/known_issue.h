// For a test of a bug that docs/known-issues.md lists as open.
#pragma once

#include <gtest/gtest-spi.h>

// Passes while the condition is false, and fails once the bug is fixed.
#define EXPECT_TRUE_ONCE_FIXED(condition) \
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(condition) << "a known issue", "a known issue")
