metalog_python_test(http)
