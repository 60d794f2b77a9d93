if(METALOG_TESTS)
  add_subdirectory(world)
endif()
