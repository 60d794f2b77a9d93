metalog_python_test(console ${PROJECT_SOURCE_DIR}/clients/python/src ${PROJECT_SOURCE_DIR}/tests/http
  SANITIZED test_tokens.py)
