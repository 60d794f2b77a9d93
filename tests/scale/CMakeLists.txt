# Small versions of the scenarios of bench/scale/README.md.
foreach(scenario paused-shard hot-tag lost-leader lost-storage partition joining scan)
  add_test(NAME Scale.${scenario}
    COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/small_run.py ${scenario} --binary $<TARGET_FILE:metalog>)
  set_tests_properties(Scale.${scenario} PROPERTIES
    LABELS faults TIMEOUT 600 PROCESSORS 3 COST 150 SKIP_RETURN_CODE 77)
endforeach()

add_test(NAME Scale.skeleton
  COMMAND ${METALOG_NETWORK_LAUNCHER} /usr/bin/python3 -B ${PROJECT_SOURCE_DIR}/bench/scale/skeleton.py
    --binary $<TARGET_FILE:skeleton> --hosts ${CMAKE_CURRENT_SOURCE_DIR}/skeleton_hosts
    --start "sh -c" functions=10 seconds=10)
set_tests_properties(Scale.skeleton PROPERTIES
  LABELS bench PASS_REGULAR_EXPRESSION "[1-9][0-9]* steps/s from 3 relays" ${METALOG_NETWORK_PROPERTIES})
