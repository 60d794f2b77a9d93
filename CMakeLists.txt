cmake_minimum_required(VERSION 3.25)
project(metalog VERSION 0.6.0 LANGUAGES CXX)

option(METALOG_TESTS "Build the tests and development tools" ON)
include(cmake/Settings.cmake)

file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt src/*/*/CMakeLists.txt checker/*/CMakeLists.txt
  bench/load/CMakeLists.txt)
if(METALOG_TESTS)
  enable_testing()
  file(GLOB test_parts CONFIGURE_DEPENDS sim/*/CMakeLists.txt tests/*/CMakeLists.txt bench/*/CMakeLists.txt
    models/CMakeLists.txt)
endif()
list(APPEND parts ${test_parts})
list(REMOVE_DUPLICATES parts)
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
add_subdirectory(packaging)
