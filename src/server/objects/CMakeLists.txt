metalog_library(objects metalog_json metalog_security)
# With this one check, clang 14 can't compile a coroutine that is inline or a template.
if(METALOG_SANITIZE MATCHES undefined AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  target_compile_options(metalog_objects PUBLIC -fno-sanitize=function)
endif()
