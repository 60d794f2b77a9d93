file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(metalog ${sources})
target_compile_definitions(metalog PRIVATE METALOG_VERSION="${PROJECT_VERSION}")
target_link_libraries(metalog PRIVATE
  metalog_base
  metalog_history
  metalog_node
)
