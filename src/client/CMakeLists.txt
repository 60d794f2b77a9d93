metalog_library(client metalog_wire Threads::Threads)
