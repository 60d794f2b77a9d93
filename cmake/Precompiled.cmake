# Only the sanitized build precompiles headers. The plain one then still notices a missing #include.
if(NOT (METALOG_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL Clang))
  function(metalog_use_precompiled target set)
  endfunction()
  return()
endif()

function(metalog_precompile set)
  file(CONFIGURE OUTPUT precompiled_${set}.cc CONTENT "")
  add_library(precompiled_${set} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/precompiled_${set}.cc)
  target_compile_options(precompiled_${set} PRIVATE "SHELL:-Xclang -fno-pch-timestamp")  # For ccache.
  target_precompile_headers(precompiled_${set} PRIVATE ${ARGN})
endfunction()

function(metalog_use_precompiled target set)
  target_precompile_headers(${target} REUSE_FROM precompiled_${set})
endfunction()

set(standard <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory> <optional> <set> <span> <sstream>
  <string> <variant> <vector>)
metalog_precompile(standard ${standard})
if(METALOG_TESTS)
  find_package(GTest REQUIRED)
  metalog_precompile(gmock ${standard} <gmock/gmock.h>)
  target_link_libraries(precompiled_gmock PRIVATE GTest::gmock)
endif()
