file(GLOB sources CONFIGURE_DEPENDS *.cc ../../bench/load/command/*.cc ../../checker/command/*.cc)
add_executable(metalog ${sources})
find_package(absl REQUIRED)
target_link_libraries(metalog PRIVATE
  absl::time
  metalog_base
  metalog_bench
  metalog_client
  metalog_clusters
  metalog_json
  metalog_history
  metalog_node
  metalog_recording
)
