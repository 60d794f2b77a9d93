add_subdirectory(world)
add_subdirectory(stories)

# A fixed set of seeds. Sanitizers make a run about fifteen times slower.
if(METALOG_SANITIZE)
  set(seeds 40)
else()
  set(seeds 400)
endif()
math(EXPR most_seeds "4 * ${seeds}")
math(EXPR few_seeds "${seeds} / 4")
add_test(NAME sim_seeds_within_f COMMAND metalog-sim --jobs 2 --count ${most_seeds})
add_test(NAME sim_seeds_beyond_f COMMAND metalog-sim --jobs 2 --count ${seeds} --mode beyond-f)
add_test(NAME sim_seeds_replay COMMAND metalog-sim --jobs 2 --count ${few_seeds} --first 100000 --twice)
add_test(NAME sim_seeds_garbled COMMAND metalog-sim --jobs 2 --count ${seeds} --mode garbled)
set_tests_properties(sim_seeds_within_f sim_seeds_beyond_f sim_seeds_garbled sim_seeds_replay
                     PROPERTIES LABELS "sim_seeds;simulated" PROCESSORS 2 TIMEOUT ${METALOG_SIMULATED_TIMEOUT} COST 600)
