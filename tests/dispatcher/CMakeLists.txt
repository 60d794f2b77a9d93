metalog_test(dispatcher metalog_simrun metalog_workflows metalog_http LONG "Random*")
metalog_python_test(dispatcher ${PROJECT_SOURCE_DIR}/tests/http)
