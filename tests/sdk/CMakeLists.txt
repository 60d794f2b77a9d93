# Builds the TypeScript SDK, and installs its compiler if that is missing.
add_test(NAME sdk_build COMMAND make --no-print-directory typescript WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(sdk_build PROPERTIES LABELS sdk COST 1000 FIXTURES_SETUP typescript)
add_executable(api_caller drivers/api_caller.cc)
target_link_libraries(api_caller PRIVATE metalog_client)
metalog_python_test(sdk ${PROJECT_SOURCE_DIR}/clients/python/src
  ONLINE test_install.py  # npm fetches what its cache lacks.
  LONG test_conformance.py 5 test_late_routes.py 2 test_released_workflows.py 3 test_slowness.py 2 test_workflow_property.py 2
    test_workflow_doubts.py 2
  # The other files try the SDKs' own logic, with calls that these make too.
  SANITIZED test_quotas.py test_api_calls.py test_busy_tags.py test_conformance.py test_dates.py test_dispatched.py test_late_calls.py
    test_late_routes.py
    test_long_reads.py test_managing.py test_pasted.py test_restore.py test_sandbox.py test_workflow_restarts.py test_workflow_signals.py
  PROPERTIES FIXTURES_REQUIRED typescript)
