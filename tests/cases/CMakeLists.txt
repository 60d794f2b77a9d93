# The cases measure memory and fill disks, which says nothing about a build with sanitizers.
if(METALOG_SANITIZE)
  return()
endif()
file(GLOB scripts CONFIGURE_DEPENDS scripts/*.py)
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM name)
  add_test(NAME cases.${name} COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/run.py --allow-expected ${name})
  set_tests_properties(cases.${name} PROPERTIES LABELS cases TIMEOUT 900 SKIP_RETURN_CODE 77
    ENVIRONMENT METALOG_BINARY=$<TARGET_FILE:metalog>)
endforeach()
