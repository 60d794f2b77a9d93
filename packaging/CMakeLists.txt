# What `cmake --install` and `make deb` deliver: the component `server`, and `client` for C++ programs.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

function(install_unit name description command)
  configure_file(metalog.service.in ${name}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.service DESTINATION lib/systemd/system COMPONENT server)
endfunction()

install(TARGETS metalog COMPONENT server)
# `host` restarts its nodes itself, and fails if it can start none, as before the machine has its address. A node that
# has halted exits with 3, and must wait for a person.
install_unit(metalog "Metalog, all of this host's nodes" "host")
install_unit(metalog@ "Metalog node %i" "node --name %i")
install(FILES metalog.conf DESTINATION lib/sysusers.d COMPONENT server)
install(FILES alerts.yml DESTINATION share/metalog COMPONENT server)
# The pages keep their places, so that their links to each other work.
install(DIRECTORY ../docs ../journal DESTINATION share/doc/metalog COMPONENT server)
install(DIRECTORY ../bench ../examples ../models ../tests DESTINATION share/doc/metalog COMPONENT server
        FILES_MATCHING PATTERN README.md)
install(FILES ../clients/handler-protocol.md ../clients/workflow-format.md DESTINATION share/doc/metalog/clients
        COMPONENT server)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/metalog COMPONENT server)
install(FILES ../LICENSE DESTINATION share/doc/metalog RENAME copyright COMPONENT server)

set(package_folder lib/cmake/metalog)
foreach(part client wire base)
  set_target_properties(metalog_${part} PROPERTIES EXPORT_NAME ${part})
  install(TARGETS metalog_${part} EXPORT targets ARCHIVE DESTINATION lib COMPONENT client INCLUDES DESTINATION include)
endforeach()
target_compile_features(metalog_client INTERFACE cxx_std_20)
install(DIRECTORY ../include/metalog DESTINATION include COMPONENT client)
install(EXPORT targets NAMESPACE metalog:: FILE metalog-targets.cmake DESTINATION ${package_folder} COMPONENT client)
write_basic_package_version_file(metalog-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES metalog-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/metalog-config-version.cmake
  DESTINATION ${package_folder} COMPONENT client)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Metalog authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "A distributed shared log for stateful functions")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_SERVER_PACKAGE_NAME metalog)
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION database)
set(CPACK_DEBIAN_SERVER_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS usr/lib/metalog)
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS "systemd | systemd-sysusers, ca-certificates, tzdata")
# From Debian 13 on, it has the older names of time zones, which browsers still report.
set(CPACK_DEBIAN_SERVER_PACKAGE_RECOMMENDS tzdata-legacy)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The server, its command line and its systemd units.")
file(GLOB CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libmetalog-dev)
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS libssl-dev)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The C++ client, as a static library and a CMake package.")
include(CPack)
