metalog_library(sequencer metalog_ordering FOLDERS admin health lifetime placement raft)
