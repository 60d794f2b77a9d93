add_executable(floor main.cc)
target_compile_definitions(floor PRIVATE XXH_INLINE_ALL)
target_compile_options(floor PRIVATE -Wno-psabi)
