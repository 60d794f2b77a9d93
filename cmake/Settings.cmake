# Compiler settings, and the functions that the folders' CMakeLists.txt call.
set(METALOG_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
# g++ 12 raises these on correct uses of std::string and std::optional.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")

if(METALOG_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
  add_compile_options(-fsanitize=${METALOG_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${METALOG_SANITIZE})
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()

set(OPENSSL_USE_STATIC_LIBS ON)
find_package(Threads REQUIRED)

include(${CMAKE_CURRENT_LIST_DIR}/Precompiled.cmake)

# Builds the calling folder's sources as the library metalog_NAME. Further arguments are what it links.
function(metalog_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(metalog_${name} STATIC ${sources})
  target_include_directories(metalog_${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_libraries(metalog_${name} PUBLIC ${ARGN})
  metalog_use_precompiled(metalog_${name} standard)
endfunction()

# For tests that start a local cluster. A stopped node's ports are free, so a second cluster could draw them.
set(METALOG_PORT_LOCK RESOURCE_LOCK local_ports)

# Builds the calling folder's sources as the GoogleTest program NAME_test. Further arguments are what it links,
# and then PROPERTIES and those of its tests.
function(metalog_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "" PROPERTIES)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  metalog_use_precompiled(${name}_test gmock)
  gtest_discover_tests(${name}_test NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
    PROPERTIES LABELS ${name} TIMEOUT 900 ${test_PROPERTIES})
endfunction()

# Runs the calling folder's test_*.py with Debian's Python, which sees the packages that apt installs.
function(metalog_python_test name)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -m unittest discover WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set(paths ${PROJECT_SOURCE_DIR}/tests/support ${ARGN})
  list(JOIN paths : paths)
  set_tests_properties(${name} PROPERTIES LABELS ${name} TIMEOUT 1800 ${METALOG_PORT_LOCK}
    COST 100  # Costly tests start first.
    ENVIRONMENT "METALOG_BINARY=$<TARGET_FILE:metalog>;PYTHONPATH=${paths}")
endfunction()
