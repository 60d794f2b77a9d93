add_executable(traffic_sim traffic_sim.cc)
target_link_libraries(traffic_sim PRIVATE metalog_simscale)

# The sanitizers hide the same functions.
if(NOT METALOG_SANITIZE)
  add_library(slow_clock MODULE slow_clock.cc)
  # A static's guard waits through `syscall`, which the library hides, and would recurse.
  target_compile_options(slow_clock PRIVATE -fno-threadsafe-statics)
  set_target_properties(slow_clock PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endif()

file(GLOB skeleton_sources CONFIGURE_DEPENDS skeleton/*.cc)
add_executable(skeleton ${skeleton_sources})
