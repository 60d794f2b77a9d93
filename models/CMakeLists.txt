# The search uses nothing that is built here, so the sanitized build leaves it out.
if(NOT METALOG_SANITIZE)
  add_test(NAME models COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check)
  set_tests_properties(models PROPERTIES LABELS models PROCESSORS 3 TIMEOUT 900 COST 150)
endif()
