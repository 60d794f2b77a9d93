# For any other tuning g++ clears and copies structs of a few hundred bytes with string instructions, which are slow
# to start. The code still runs on every x86-64 processor.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  add_compile_options(-mtune=znver2)
endif()
add_subdirectory(index)
add_subdirectory(log)
metalog_library(storage metalog_index metalog_log metalog_routing
  FOLDERS catch_up custody erase holds links pages reads replica trim)
