metalog_test(node metalog_clusters USES_SOCKETS)
add_dependencies(node_test metalog)
target_compile_definitions(node_test PRIVATE METALOG_PROGRAM="$<TARGET_FILE:metalog>")
