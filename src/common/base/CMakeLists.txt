find_package(OpenSSL 3 REQUIRED)
metalog_library(base OpenSSL::Crypto)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2 SKIP_PRECOMPILE_HEADERS ON)
endif()
set_source_files_properties(release.cc PROPERTIES
  COMPILE_DEFINITIONS METALOG_VERSION="${PROJECT_VERSION}" SKIP_PRECOMPILE_HEADERS ON)
