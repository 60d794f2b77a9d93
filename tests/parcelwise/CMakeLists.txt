metalog_python_test(parcelwise ${PROJECT_SOURCE_DIR}/clients/python/src ${PROJECT_SOURCE_DIR}/examples/parcelwise)
