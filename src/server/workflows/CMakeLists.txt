find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
metalog_library(workflows metalog_actor metalog_json FOLDERS base calls history limits lists roster schedules tables)
target_link_libraries(metalog_workflows PRIVATE absl::time OpenSSL::Crypto)
# As for the objects' coroutines.
if(METALOG_SANITIZE MATCHES undefined AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  target_compile_options(metalog_workflows PUBLIC -fno-sanitize=function)
endif()
