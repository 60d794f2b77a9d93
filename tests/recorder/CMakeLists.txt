# One short run, so that the recorder keeps working. It has no retention, proxy or fault whose rule allows only so much time.
if(METALOG_SANITIZE OR NOT METALOG_NETWORK_LAUNCHER)
  return()
endif()
set(shape [[{"f": 1, "storage": 3, "sequencer": 3, "engine": 2, "relay": 0, "shards": 4, "loops": 1,
  "only": ["kill", "killall", "empty"], "shocks": 0, "weather": false, "power": false, "clocks": false, "delays": 0,
  "age": 0, "size": 0, "forget_age": 0, "ids": 120, "trims": 0.3, "bench": 0, "callers": [1, 4], "large": false, "wide": 0,
  "eraser": true, "objects": true, "flows": false, "limits": false, "typescript": false, "backups": 1}]])
string(REPLACE "\n" "" shape "${shape}")
add_test(NAME Recorder.ShortRun WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  COMMAND /usr/bin/python3 -B tests/recorder/run.py --seed 1 --seconds 5 --shape ${shape})
set_tests_properties(Recorder.ShortRun PROPERTIES LABELS faults TIMEOUT 900 PROCESSORS 2
  ENVIRONMENT METALOG_BINARY=$<TARGET_FILE:metalog>)
