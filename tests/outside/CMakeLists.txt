metalog_python_test(outside ${PROJECT_SOURCE_DIR}/clients/python/src)
