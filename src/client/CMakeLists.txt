find_package(OpenSSL REQUIRED)
metalog_library(client metalog_wire OpenSSL::SSL Threads::Threads)
