metalog_library(sim metalog_actor)
