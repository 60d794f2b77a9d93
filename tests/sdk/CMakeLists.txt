# Builds the TypeScript SDK, and installs its compiler if that is missing.
add_test(NAME sdk_build COMMAND make --no-print-directory typescript WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(sdk_build PROPERTIES LABELS sdk COST 200 FIXTURES_SETUP typescript)
metalog_python_test(sdk ${PROJECT_SOURCE_DIR}/clients/python/src
  ONLINE test_install.py  # npm fetches what its cache lacks.
  PROPERTIES FIXTURES_REQUIRED typescript COST 150)
