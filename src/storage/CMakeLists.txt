file(GLOB parts CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
add_library(metalog_storage STATIC anchor.cc ballast.cc checkpointer.cc door.cc footprint.cc leftovers.cc purger.cc
            scheduler.cc storage.cc)
target_link_libraries(metalog_storage PUBLIC metalog_replica)
