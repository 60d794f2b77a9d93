metalog_test(objects metalog_simrun metalog_objects)
target_sources(objects_test PRIVATE ../dispatcher/wire_log.cc)
metalog_python_test(objects ${PROJECT_SOURCE_DIR}/clients/python/src ${PROJECT_SOURCE_DIR}/tests/http
  PROPERTIES FIXTURES_REQUIRED typescript)
