metalog_library(sequencer metalog_ordering FOLDERS raft)
