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

# Builds the sources of the calling folder, and of its FOLDERS, as the library metalog_NAME. Further arguments are what
# it links.
function(metalog_library name)
  cmake_parse_arguments(PARSE_ARGV 1 library "" "" FOLDERS)
  list(TRANSFORM library_FOLDERS APPEND /*.cc)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${library_FOLDERS})
  add_library(metalog_${name} STATIC ${sources})
  target_include_directories(metalog_${name} PUBLIC
    "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src;${PROJECT_SOURCE_DIR}/include;${PROJECT_SOURCE_DIR}>")
  target_link_libraries(metalog_${name} PUBLIC ${library_UNPARSED_ARGUMENTS})
  metalog_use_precompiled(metalog_${name} standard)
endfunction()

# A stopped node's ports are free, so another test could draw them. Tests that use sockets therefore get a network
# each. That takes root, and without it they take turns.
set(METALOG_TAKE_TURNS RESOURCE_LOCK local_ports)
execute_process(COMMAND unshare --net true RESULT_VARIABLE unshare_status OUTPUT_QUIET ERROR_QUIET)
if(unshare_status EQUAL 0)
  set(METALOG_NETWORK_LAUNCHER ${PROJECT_SOURCE_DIR}/tests/support/in-own-network)
else()
  set(METALOG_NETWORK_PROPERTIES ${METALOG_TAKE_TURNS})
endif()

# This only ends a test that hangs. One that gets only spare time may first wait for all the other suites.
set(METALOG_SIMULATED_TIMEOUT 3600)

# Builds the calling folder's sources as the GoogleTest program NAME_test. Further arguments are what it links,
# and then USES_SOCKETS if it does. LONG is a filter for the tests that should start first, lest they end last.
# Tests without sockets get the label `simulated`. They must read no real clock, since CI gives them only spare time.
function(metalog_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test USES_SOCKETS LONG "")
  find_package(GTest REQUIRED)
  include(GoogleTest)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  metalog_use_precompiled(${name}_test gmock)
  if(test_USES_SOCKETS)
    set_target_properties(${name}_test PROPERTIES CROSSCOMPILING_EMULATOR "${METALOG_NETWORK_LAUNCHER}")
    set(properties TIMEOUT 1800 ${METALOG_NETWORK_PROPERTIES})
  else()
    set(properties TIMEOUT ${METALOG_SIMULATED_TIMEOUT} LABELS simulated)
  endif()
  set(discovery NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
    PROPERTIES LABELS ${name} ${properties})
  gtest_discover_tests(${name}_test TEST_FILTER "*-${test_LONG}" ${discovery})
  if(test_LONG)
    gtest_discover_tests(${name}_test TEST_FILTER ${test_LONG} ${discovery} COST 300)
  endif()
endfunction()

# Runs each test_FILE.py of the calling folder as the test NAME.FILE, with Debian's Python, which sees the packages
# that apt installs. Further arguments go on its path. The files after ONLINE keep the machine's network.
# A file after LONG is followed by a number, and runs in that many parts. If SANITIZED names files, only those run in a
# build with sanitizers.
function(metalog_python_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "" "ONLINE;LONG;SANITIZED;PROPERTIES")
  set(paths ${PROJECT_SOURCE_DIR}/tests/support ${test_UNPARSED_ARGUMENTS})
  list(JOIN paths : paths)
  file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)
  if(METALOG_SANITIZE AND test_SANITIZED)
    set(files ${test_SANITIZED})
  endif()
  foreach(file IN LISTS files)
    string(REGEX REPLACE "^test_(.*)\\.py$" "${name}.\\1" test ${file})
    if(file IN_LIST test_ONLINE)
      set(launcher)
      set(properties ${METALOG_TAKE_TURNS})
    else()
      set(launcher ${METALOG_NETWORK_LAUNCHER})
      set(properties ${METALOG_NETWORK_PROPERTIES})
    endif()
    set(parts 1)
    if("${test_LONG}" MATCHES "${file};([0-9]+)")
      set(parts ${CMAKE_MATCH_1})
    endif()
    cmake_path(GET file STEM module)
    foreach(part RANGE 1 ${parts})
      string(REGEX REPLACE "\\.1-of-1$" "" title ${test}.${part}-of-${parts})
      add_test(NAME ${title} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
        COMMAND ${launcher} /usr/bin/python3 -m run_part ${module} ${part} ${parts})
      set_tests_properties(${title} PROPERTIES LABELS ${name} TIMEOUT 1800 ${properties}
        COST ${parts}00  # Costly tests start first.
        ENVIRONMENT "METALOG_BINARY=$<TARGET_FILE:metalog>;METALOG_LOOP_MEMORY=1GiB;PYTHONPATH=${paths}" ${test_PROPERTIES})
    endforeach()
  endforeach()
endfunction()
