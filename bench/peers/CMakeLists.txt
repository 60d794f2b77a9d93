find_library(NGHTTP2 nghttp2 REQUIRED)
add_executable(peer-load driver.cc etcd.cc load.cc main.cc nats.cc redis.cc)
target_link_libraries(peer-load PRIVATE metalog_bench ${NGHTTP2})
