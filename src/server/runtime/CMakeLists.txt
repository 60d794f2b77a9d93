find_library(URING_LIBRARY liburing.a REQUIRED)
metalog_library(runtime metalog_actor metalog_security ${URING_LIBRARY} Threads::Threads)
