add_executable(index_bench main.cc phases.cc rig.cc)
target_link_libraries(index_bench PRIVATE metalog_index metalog_runtime)
