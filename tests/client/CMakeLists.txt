add_library(fake_cluster STATIC fake/fake_cluster.cc fake/fake_log.cc)
target_include_directories(fake_cluster PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fake_cluster PUBLIC metalog_client)

metalog_test(client fake_cluster metalog_json metalog_clusters metalog_sim USES_SOCKETS)
target_compile_definitions(client_test PRIVATE METALOG_BINARY="$<TARGET_FILE:metalog>")
add_dependencies(client_test metalog)
