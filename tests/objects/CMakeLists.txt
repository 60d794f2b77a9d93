metalog_python_test(objects ${PROJECT_SOURCE_DIR}/clients/python/src ${PROJECT_SOURCE_DIR}/tests/http
  PROPERTIES FIXTURES_REQUIRED typescript)
