add_executable(index_bench main.cc phases.cc rig.cc)
target_link_libraries(index_bench PRIVATE metalog_index metalog_runtime)

find_library(ROCKSDB_LIBRARY rocksdb)
if(ROCKSDB_LIBRARY)
  add_executable(index_bench_rocksdb EXCLUDE_FROM_ALL main.cc phases.cc rig.cc rocks_index.cc)
  target_compile_definitions(index_bench_rocksdb PRIVATE METALOG_ROCKSDB)
  target_link_libraries(index_bench_rocksdb PRIVATE metalog_index metalog_runtime ${ROCKSDB_LIBRARY})
endif()
