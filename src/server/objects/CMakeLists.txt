metalog_library(objects metalog_json metalog_security)
if(METALOG_SANITIZE)
  set_source_files_properties(task.cc PROPERTIES COMPILE_DEFINITIONS METALOG_SANITIZED SKIP_PRECOMPILE_HEADERS ON)
endif()
# With this one check, clang 14 can't compile a coroutine that is inline or a template.
if(METALOG_SANITIZE MATCHES undefined AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  target_compile_options(metalog_objects PUBLIC -fno-sanitize=function)
endif()
