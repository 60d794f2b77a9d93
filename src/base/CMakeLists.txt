metalog_library(base)
