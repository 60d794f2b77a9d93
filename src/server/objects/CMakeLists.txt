metalog_library(objects metalog_json)
