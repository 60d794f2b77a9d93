metalog_library(buckets metalog_backup metalog_runtime ${CMAKE_DL_LIBS})

# aws-c-s3 comes as shared libraries with an OpenSSL of their own. So it stays in a plugin, which only a process that
# uses S3 loads. `make` fetches it where there is micromamba.
set(aws ${PROJECT_SOURCE_DIR}/.tools/s3)
file(GLOB has_aws CONFIGURE_DEPENDS ${aws}/lib/libaws-c-s3.so)
if(NOT has_aws)
  return()
endif()
add_library(metalog_s3 MODULE aws/transport.cc)
target_include_directories(metalog_s3 PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(metalog_s3 SYSTEM PRIVATE ${aws}/include)
foreach(part c-s3 c-auth c-http c-io c-sdkutils c-common checksums)
  target_link_libraries(metalog_s3 PRIVATE ${aws}/lib/libaws-${part}.so)
endforeach()
target_link_options(metalog_s3 PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(metalog_s3 PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/metalog INSTALL_RPATH $ORIGIN)
add_dependencies(metalog_buckets metalog_s3)

# Each of them looks for the others beside itself.
file(GLOB libraries ${aws}/lib/libaws-*.so* ${aws}/lib/libs2n.so* ${aws}/lib/libcrypto.so*)
install(TARGETS metalog_s3 DESTINATION lib/metalog COMPONENT server)
install(FILES aws/NOTICE ${libraries} DESTINATION lib/metalog COMPONENT server)
