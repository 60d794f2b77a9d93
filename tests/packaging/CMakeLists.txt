# Sanitized libraries need their runtime, which a consumer of the packages doesn't link.
if(NOT METALOG_SANITIZE)
  metalog_python_test(packaging)
endif()
add_executable(packaging_consumer EXCLUDE_FROM_ALL consumer/main.cc)  # So that the linter knows its flags.
target_link_libraries(packaging_consumer PRIVATE metalog_client)
