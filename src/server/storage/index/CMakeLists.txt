metalog_library(index metalog_actor)
