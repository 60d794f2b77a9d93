metalog_library(log metalog_actor)
