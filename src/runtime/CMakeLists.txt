find_library(URING_LIBRARY liburing.a REQUIRED)
metalog_library(runtime metalog_actor ${URING_LIBRARY} Threads::Threads)
