add_executable(metalog-sim main.cc sweep.cc)
target_link_libraries(metalog-sim PRIVATE metalog_simrun)
