if(METALOG_SANITIZE)
  return()
endif()
metalog_python_test(upgrade)

# metalog-next is metalog with a few edited files, which the linker takes in place of the libraries' own.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS next_release.toml)
file(STRINGS next_release.toml edited REGEX "^file = ")
list(TRANSFORM edited REPLACE "^file = \"(.*)\"$" "\\1")
list(REMOVE_DUPLICATES edited)
add_executable(metalog-next $<TARGET_OBJECTS:metalog>)
foreach(source IN LISTS edited)
  cmake_path(GET source FILENAME copy)
  add_custom_command(OUTPUT ${copy} DEPENDS ${PROJECT_SOURCE_DIR}/${source} next_release.toml plant.py
    COMMAND env PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/sim /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/plant.py ${source} ${copy})
  target_sources(metalog-next PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${copy})
endforeach()
target_compile_definitions(metalog-next PRIVATE METALOG_VERSION="${PROJECT_VERSION}")
get_target_property(libraries metalog LINK_LIBRARIES)
list(FILTER libraries INCLUDE REGEX "^metalog_")
target_link_libraries(metalog-next PRIVATE ${libraries})

set(upgrade --next $<TARGET_FILE:metalog-next> --rate 1000 --keep 3000 --longest 1 --storage 3 --engines 2)
fault_test(Upgrade ../faults/upgrade_faults.py ${upgrade} --seed 8 --relays 2)
