metalog_library(index metalog_actor FOLDERS files lookup memory upkeep)
