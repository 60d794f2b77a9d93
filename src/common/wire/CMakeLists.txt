metalog_library(wire metalog_base)
