metalog_python_test(http ${PROJECT_SOURCE_DIR}/clients/python/src)
