file(GLOB_RECURSE files CONFIGURE_DEPENDS web/*)
add_custom_command(OUTPUT files.cc DEPENDS embed.cmake ${files}
  COMMAND ${CMAKE_COMMAND} -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake)
add_library(metalog_console STATIC files.cc)
target_include_directories(metalog_console PRIVATE ${PROJECT_SOURCE_DIR}/src)
