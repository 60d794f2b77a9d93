metalog_library(history metalog_wire)
