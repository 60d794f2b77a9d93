add_executable(log_bench log_bench.cc)
target_link_libraries(log_bench PRIVATE metalog_log metalog_runtime)
