metalog_library(actor metalog_wire)
