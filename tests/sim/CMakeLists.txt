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
# Seed 344 shows an open bug, and must fail in just that way: journal/bugs/stuck-pass-keeps-a-purge-from-ending.md.
if(NOT METALOG_SANITIZE)
  math(EXPR later_seeds "${most_seeds} - 344")
  set(most_seeds 343)
  add_test(NAME sim_seed_expected_to_fail COMMAND metalog-sim --first 344 --count 1)
  add_test(NAME sim_seeds_within_f_later COMMAND metalog-sim --jobs 2 --first 345 --count ${later_seeds})
  set_tests_properties(sim_seed_expected_to_fail PROPERTIES PASS_REGULAR_EXPRESSION "344: the purge never ends")
  set_tests_properties(sim_seed_expected_to_fail sim_seeds_within_f_later
                       PROPERTIES LABELS "sim_seeds;simulated" PROCESSORS 2 TIMEOUT 1800 COST 600)
endif()
add_test(NAME sim_seeds_within_f COMMAND metalog-sim --jobs 2 --count ${most_seeds})
add_test(NAME sim_seeds_beyond_f COMMAND metalog-sim --jobs 2 --count ${seeds} --mode beyond-f)
add_test(NAME sim_seeds_replay COMMAND metalog-sim --jobs 2 --count ${few_seeds} --first 100000 --twice)
add_test(NAME sim_seeds_garbled COMMAND metalog-sim --jobs 2 --count ${seeds} --mode garbled)
set_tests_properties(sim_seeds_within_f sim_seeds_beyond_f sim_seeds_garbled sim_seeds_replay
                     PROPERTIES LABELS "sim_seeds;simulated" PROCESSORS 2 TIMEOUT 1800 COST 600)
