metalog_test(node metalog_node STARTS_CLUSTERS)
add_dependencies(node_test metalog)
target_compile_definitions(node_test PRIVATE METALOG_PROGRAM="$<TARGET_FILE:metalog>")
