metalog_test(dispatcher metalog_simrun metalog_dispatcher)
metalog_python_test(dispatcher ${PROJECT_SOURCE_DIR}/tests/http)
