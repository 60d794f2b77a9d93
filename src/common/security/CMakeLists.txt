find_package(OpenSSL 3 REQUIRED)
metalog_library(security metalog_wire OpenSSL::SSL OpenSSL::Crypto)
