metalog_library(json metalog_client)
